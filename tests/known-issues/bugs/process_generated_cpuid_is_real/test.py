"""In generated code of the process host, `xgetbv` is real, and so is `cpuid` on a machine
without `cpuid_fault`. A replay can then differ on another processor."""

import ctypes
from pathlib import Path

from support.category import Category
from support.commands import run_program
from support.files import write_file
from support.probe import check_probe

CATEGORY = Category.REPLAY
# The test passes on a processor that has only the simulated one's registers.
IS_INTERMITTENT = True
SIMULATED_COMPONENTS = "7"
# `xor ecx, ecx`, `xgetbv` and `ret`.
MACHINE_CODE = "31c90f01d0c3"
LIBRARY_SOURCE = """#include <immintrin.h>
int get_components(void) { return _xgetbv(0); }
"""
SOURCE = f"""import ctypes, mmap
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
page.write(bytes.fromhex("{MACHINE_CODE}"))
address = ctypes.addressof(ctypes.c_char.from_buffer(page))
generated_function = ctypes.CFUNCTYPE(ctypes.c_int)(address)
compiled_function = ctypes.CDLL("./components.so").get_components
result = FUNCTION()
"""


def test_behavior(is_control: bool) -> None:
    write_file("components.c", LIBRARY_SOURCE)
    Path("engine").mkdir()
    run_program("cc -mxsave -shared -fPIC -o engine/components.so components.c")
    real_components = str(ctypes.CDLL("engine/components.so").get_components())
    source = SOURCE.replace("FUNCTION", "compiled_function" if is_control else "generated_function")
    check_probe(
        source, expected=SIMULATED_COMPONENTS, symptom=real_components, files=["components.so"]
    )
