"""`cpuid` in code that is generated at run time returns the real processor's brand string."""

import ctypes
from pathlib import Path

from support.commands import run_program
from support.files import write_file
from support.probe import check_probe

# void get_brand(char *buffer) stores 16 bytes of the leaf 0x80000002.
MACHINE_CODE = "53b8020000800fa28907895f04894f0889570c5bc3"
LIBRARY_SOURCE = """#include <cpuid.h>
void get_brand(unsigned *words) { __cpuid(0x80000002, words[0], words[1], words[2], words[3]); }
"""
SOURCE = f"""import ctypes, mmap
def read_brand(function):
    buffer = ctypes.create_string_buffer(16)
    function(buffer)
    return buffer.raw
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
page.write(bytes.fromhex("{MACHINE_CODE}"))
address = ctypes.addressof(ctypes.c_char.from_buffer(page))
generated_function = ctypes.CFUNCTYPE(None, ctypes.c_char_p)(address)
compiled_function = ctypes.CDLL("./brand.so").get_brand
result = "real" if read_brand(FUNCTION).hex() == "REAL_BRAND" else "simulated"
"""


def test_behavior(is_control: bool) -> None:
    write_file("brand.c", LIBRARY_SOURCE)
    Path("engine").mkdir()
    run_program("cc -shared -fPIC -o engine/brand.so brand.c")
    buffer = ctypes.create_string_buffer(16)
    ctypes.CDLL("engine/brand.so").get_brand(buffer)
    source = SOURCE.replace("FUNCTION", "compiled_function" if is_control else "generated_function")
    source = source.replace("REAL_BRAND", buffer.raw.hex())
    check_probe(source, expected="simulated", symptom="real", files=["brand.so"])
