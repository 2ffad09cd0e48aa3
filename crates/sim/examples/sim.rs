//! `rushes lab sim` alone, which builds in seconds while the rules are being changed.

#[derive(clap::Parser)]
struct Command {
    #[command(flatten)]
    arguments: rushes_sim::Arguments,
}

fn main() -> anyhow::Result<()> {
    rushes_sim::run(<Command as clap::Parser>::parse().arguments)
}
