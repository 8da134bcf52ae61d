"""Records clients' requests while real processes fail, and checks them against the promises."""

import argparse
import gc
import pathlib
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor

from . import bulk_faults, clock_faults, faults, small_disk
from .history import History
from .report import check_history
from .run import run_audit

REPOSITORY_ROOT = pathlib.Path(__file__).resolve().parent.parent
PORTS_PER_RUN = 150
# The witness count and the value of recovery.trust_witness.
CONFIGURATIONS = {
    "without-witness": (0, False),
    "with-witness": (1, False),
    "with-trusted-witness": (1, True),
}
PORT_COUNT = len(CONFIGURATIONS) * PORTS_PER_RUN
FAULTS = {
    fault.__name__: fault
    for module in (faults, bulk_faults, clock_faults, small_disk)
    for fault in module.FAULTS
}


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="orders faults")
    parser.add_argument(
        "--base-port", type=int, default=23000, help=f"the first of {PORT_COUNT} ports"
    )
    parser.add_argument("--directory", help="where to create the temporary directory")
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=FAULTS,
        default=list(FAULTS),
        metavar="NAME",
        help="default: all of %(choices)s",
    )
    parser.add_argument("--check", type=pathlib.Path, help="only check this history.json")
    return parser.parse_args()


def check_ports_are_free(base_port):
    for port in range(base_port, base_port + PORT_COUNT):
        try:
            socket.create_server(("127.0.0.1", port)).close()
        except OSError as error:
            sys.exit(f"cannot listen on port {port} ({error.strerror}); choose another --base-port")


def select_faults(names, directory):
    """Omits, with a message, the faults that need a tmpfs if none can be mounted in `directory`."""
    selected_faults = [FAULTS[name] for name in names]
    if small_disk.can_mount_tmpfs(directory):
        return selected_faults
    print("skipping the faults with a small disk: this user cannot mount a tmpfs", flush=True)
    return [fault for fault in selected_faults if fault not in small_disk.FAULTS]


def record_and_check(launcher, directory, base_port, configuration, seed, selected_faults):
    gc.disable()  # The history only grows, and collections would pause every client.
    history = History()
    directory.mkdir()
    try:
        run_audit(launcher, directory, base_port, configuration, seed, selected_faults, history)
    except Exception:
        history.add_event("aborted", traceback=traceback.format_exc())
    finally:
        history.save_to(directory / "history.json")
    return check_history(history)


def run_all_configurations(arguments):
    """Returns the result of each configuration, by name. Evidence of a failure is kept."""
    subprocess.run([REPOSITORY_ROOT / "rejoindb", "--version"], check=True)
    check_ports_are_free(arguments.base_port)
    # This launcher never rebuilds, so a source change during the run has no effect.
    launcher = (REPOSITORY_ROOT / ".build" / "current").resolve() / "rejoindb"
    root = pathlib.Path(tempfile.mkdtemp(prefix="rejoindb-audit-", dir=arguments.directory))
    print(f"seed {arguments.seed}, directory {root}", flush=True)
    selected_faults = select_faults(arguments.faults, root)
    with ProcessPoolExecutor(len(CONFIGURATIONS)) as executor:
        futures = {
            name: executor.submit(
                record_and_check,
                launcher,
                root.resolve() / name,
                arguments.base_port + index * PORTS_PER_RUN,
                configuration,
                arguments.seed + index,
                selected_faults,
            )
            for index, (name, configuration) in enumerate(CONFIGURATIONS.items())
        }
        results = {name: future.result() for name, future in futures.items()}
    if all(has_passed for has_passed, _ in results.values()):
        shutil.rmtree(root)
    return results


def main():
    arguments = parse_arguments()
    if arguments.check:
        results = {arguments.check: check_history(History.load_from(arguments.check))}
    else:
        results = run_all_configurations(arguments)
    for name, (has_passed, lines) in results.items():
        print(f"\n{name}: {'passed' if has_passed else 'FAILED'}", *lines, sep="\n  ")
    return 0 if all(has_passed for has_passed, _ in results.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
