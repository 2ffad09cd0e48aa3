//! `rushes lab sim` alone, which builds in seconds while the rules are being changed.

/// A run spends a fifth of its time in the C library's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(clap::Parser)]
struct Command {
    #[command(flatten)]
    arguments: rushes_sim::Arguments,
}

fn main() -> anyhow::Result<()> {
    rushes_sim::run(<Command as clap::Parser>::parse().arguments)
}
