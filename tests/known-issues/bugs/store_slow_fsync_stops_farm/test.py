"""A farm confirms no write while each fsync of its store nodes takes 8 s."""

from support.commands import INCOMPLETE_STATUS
from support.engines import SMALL_SCENARIO
from support.farm import start_farm
from support.files import write_file
from support.outcome import check_outcome, poll_until
from support.preload import preload_library

IS_INTERMITTENT = True
LIBRARY_SOURCE = """#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    if (access("slow-disks", F_OK) == 0) usleep(DELAY_MICROS);
    return syscall(SYS_fdatasync, descriptor);
}
"""


def test_behavior(is_control: bool) -> None:
    delay_micros = 500_000 if is_control else 8_000_000
    with preload_library(LIBRARY_SOURCE.replace("DELAY_MICROS", str(delay_micros))):
        farm = start_farm(store_count=3)
    campaign = farm.submit_campaign("--scenario", SMALL_SCENARIO, "--seed-count 1")
    write_file("slow-disks", "")
    process = farm.start_command(f"campaign cancel {campaign}")
    poll_until(lambda: process.poll() is not None, 60)
    check_outcome(
        f"after at most 60 s, the exit status of `campaign cancel` is {process.returncode}",
        is_correct=process.returncode == 0,
        has_symptom=process.returncode in (None, INCOMPLETE_STATUS),
    )
