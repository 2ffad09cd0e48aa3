//! A mount shared through Samba.
