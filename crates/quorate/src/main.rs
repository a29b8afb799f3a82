//! The `quorate` command.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    // Under a low limit the command still runs, and reports any session that it can't open.
    _ = quorate_client::raise_file_limit();
    quorate::cli::main()
}
