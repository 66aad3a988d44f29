//! The one processor that every guest sees: x86-64-v3 with AES, and without `rdrand`.
//!
//! Libraries select code by these features, and with it their use of the stack and the heap.

/// With this vendor, glibc reads the cache sizes from two leaves instead of hundreds.
const VENDOR: [u32; 3] = [0x6874_7541, 0x444d_4163, 0x6974_6e65];
/// Family 0x17, model 1.
const SIGNATURE: u32 = 0x0080_0f12;
const MAX_BASIC_LEAF: u32 = 0xd;
const MAX_EXTENDED_LEAF: u32 = 0x8000_0008;
/// sse3, pclmulqdq, ssse3, fma, cx16, sse4.1, sse4.2, movbe, popcnt, aes, xsave, osxsave, avx, f16c.
const BASIC_FEATURES_ECX: u32 = 0x3ed8_3203;
/// fpu, tsc, cx8, cmov, clflush, mmx, fxsr, sse, sse2.
pub const BASIC_FEATURES_EDX: u32 = 0x0788_8111;
/// bmi1, avx2, bmi2.
const STRUCTURED_FEATURES_EBX: u32 = 0x128;
/// lahf, lzcnt.
const EXTENDED_FEATURES_ECX: u32 = 0x21;
/// syscall, nx, rdtscp, long mode.
const EXTENDED_FEATURES_EDX: u32 = 0x2810_0800;
/// `XCR0`: the x87, SSE and AVX registers.
pub const STATE_COMPONENTS: u32 = 7;
/// `xsave` stores all components that the real processor has, so this has room for AVX-512.
const SAVE_AREA_BYTES: u32 = 2696;

/// Returns `eax`, `ebx`, `ecx` and `edx`.
pub fn execute_cpuid(leaf: u32, subleaf: u32) -> [u32; 4] {
    match (leaf, subleaf) {
        (0, _) => [MAX_BASIC_LEAF, VENDOR[0], VENDOR[1], VENDOR[2]],
        (1, _) => [SIGNATURE, 0x1_0800, BASIC_FEATURES_ECX, BASIC_FEATURES_EDX],
        (7, 0) => [0, STRUCTURED_FEATURES_EBX, 0, 0],
        (0xd, 0) => [STATE_COMPONENTS, SAVE_AREA_BYTES, SAVE_AREA_BYTES, 0],
        (0xd, 2) => [256, 576, 0, 0],
        (0x8000_0000, _) => [MAX_EXTENDED_LEAF, VENDOR[0], VENDOR[1], VENDOR[2]],
        (0x8000_0001, _) => [SIGNATURE, 0, EXTENDED_FEATURES_ECX, EXTENDED_FEATURES_EDX],
        // Caches of 32 KiB, 512 KiB and 8 MiB, with lines of 64 bytes.
        (0x8000_0005, _) => [0, 0, 0x2008_0140, 0x2008_0140],
        (0x8000_0006, _) => [0, 0, 0x0200_6140, 0x0040_8140],
        (0x8000_0008, _) => [0x3030, 0, 0, 0],
        _ => [0; 4],
    }
}
