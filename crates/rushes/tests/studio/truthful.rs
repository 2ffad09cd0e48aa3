//! A command reports what it has checked afterwards, and follows a symlink or refuses it on purpose.
