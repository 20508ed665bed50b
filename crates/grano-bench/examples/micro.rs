//! Runs a microbenchmark without the rest of the `grano` command.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(clap::Parser)]
struct Command {
    #[command(flatten)]
    args: grano_bench::micro::Args,
}

fn main() -> anyhow::Result<()> {
    grano_bench::micro::run(<Command as clap::Parser>::parse().args)
}
