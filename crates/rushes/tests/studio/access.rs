//! Who may read and write each project.
