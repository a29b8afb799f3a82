//! The `quorate` command.

use quorate::Allocator;
use quorate_gateway::Metered;

#[global_allocator]
static ALLOCATOR: Metered<Allocator> = Metered(Allocator);

fn main() -> std::process::ExitCode {
    quorate::keep_freed_memory();
    // Under a low limit the command still runs, and reports any session that it can't open.
    _ = quorate_client::raise_file_limit();
    quorate::cli::main()
}
