//! The sizes that writers keep to. Readers accept any cutting, so these may change freely.

/// No writer makes a longer data block.
pub const DATA_BLOCK_BYTES: u64 = 1 << 20;

/// What the root holds of a larger file, after any header that is recognised.
pub const HEAD_BYTES: u64 = 64 << 10;

/// A file up to this size always lives wholly in its root, so one fetch reads it.
pub const ALWAYS_INLINE_BYTES: u64 = 16 << 10;

/// So does one up to this size, unless it is being appended to. No root holds more.
pub const MAX_INLINE_BYTES: u64 = 120 << 10;
