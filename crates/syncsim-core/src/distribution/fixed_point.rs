//! Logarithms, powers and normal quantiles in fixed point.
//!
//! Floating-point `ln` and `exp` differ between platforms. Stored plans and trace hashes depend on
//! these outputs, which must never change.

/// The number of fractional bits of a logarithm.
pub(super) const LOG_FRACTION_BITS: u32 = 16;
/// The 99th percentile of the standard normal distribution, in units of 1/4096.
pub(super) const NORMAL_P99: i64 = 9529;

/// The standard normal quantiles of 0.5 + i/256, in units of 1/4096. The tail ends at 3.5.
const NORMAL_QUANTILES: [u16; 129] = [
    0, 40, 80, 120, 160, 201, 241, 281, 321, 361, 402, 442, 482, 523, 563, 604, 644, 685, 726, 766,
    807, 848, 889, 930, 972, 1013, 1054, 1096, 1137, 1179, 1221, 1263, 1305, 1347, 1390, 1432,
    1475, 1518, 1561, 1604, 1648, 1691, 1735, 1779, 1823, 1868, 1912, 1957, 2002, 2047, 2093, 2139,
    2185, 2231, 2278, 2325, 2372, 2420, 2468, 2516, 2565, 2613, 2663, 2713, 2763, 2813, 2864, 2916,
    2968, 3020, 3073, 3126, 3180, 3235, 3290, 3345, 3402, 3459, 3516, 3575, 3634, 3694, 3754, 3816,
    3878, 3941, 4005, 4071, 4137, 4204, 4273, 4342, 4414, 4486, 4560, 4635, 4712, 4790, 4871, 4953,
    5038, 5124, 5213, 5304, 5399, 5496, 5596, 5700, 5807, 5919, 6035, 6157, 6284, 6417, 6558, 6706,
    6865, 7034, 7216, 7413, 7630, 7870, 8141, 8452, 8822, 9282, 9902, 10896, 14336,
];

/// Maps 64 uniform bits to a standard normal value in units of 1/4096.
#[inline]
pub(super) fn convert_to_normal(bits: u64) -> i64 {
    let index = (bits >> 56) as usize & 0x7f;
    let fraction = (bits >> 40) as i64 & 0xffff;
    let low = i64::from(NORMAL_QUANTILES[index]);
    let high = i64::from(NORMAL_QUANTILES[index + 1]);
    let magnitude = low + (((high - low) * fraction) >> 16);
    if bits >> 63 == 0 {
        magnitude
    } else {
        -magnitude
    }
}

/// Returns the base-2 logarithm of `value`, or 0 if `value` is 0.
pub fn compute_log2(value: u64) -> i64 {
    let value = value.max(1);
    let mut logarithm = i64::from(value.ilog2());
    // The mantissa is in [1, 2) with 31 fractional bits. Each squaring yields one bit.
    let mut mantissa = (value << value.leading_zeros()) >> 32;
    for _ in 0..LOG_FRACTION_BITS {
        mantissa = (mantissa * mantissa) >> 31;
        let bit = mantissa >> 32;
        mantissa >>= bit;
        logarithm = logarithm * 2 + bit as i64;
    }
    logarithm
}

/// Returns `value * 2^exponent`, rounded and saturated, with a relative error below 0.02%.
#[inline(always)]
pub fn multiply_by_exp2(value: i64, exponent: i64) -> i64 {
    let fraction = exponent as u64 & 0xffff;
    // A cubic approximation of 2^fraction that is exact at both ends of [0, 1].
    let mut power = 5_184;
    for coefficient in [14_752, 45_600, 65_536] {
        power = coefficient + ((power * fraction) >> 16);
    }
    let shift = (exponent >> LOG_FRACTION_BITS).clamp(-100, 63) - 16;
    // Every message draws a latency, for which 64 bits suffice.
    if (0..1 << 44).contains(&value) && (-64..0).contains(&shift) {
        return (((value * power as i64) >> (-shift - 1)) + 1) >> 1;
    }
    multiply_and_shift(value, power, shift)
}

#[cold]
fn multiply_and_shift(value: i64, power: u64, shift: i64) -> i64 {
    let product = value.max(0) as u128 * u128::from(power);
    let scaled = if shift >= 0 {
        product << shift
    } else {
        ((product >> (-shift - 1)) + 1) >> 1
    };
    i64::try_from(scaled).unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logarithm_and_power_match_floating_point() {
        for value in (0..40).map(|exponent| 3_u64.pow(exponent)) {
            let logarithm = compute_log2(value);
            assert!((logarithm as f64 / 65_536.0 - (value as f64).log2()).abs() < 1e-4);
            let ratio = multiply_by_exp2(1, logarithm) as f64 / value as f64;
            assert!((ratio - 1.0).abs() < 3e-4, "{value}: {ratio}");
        }
    }

    #[test]
    fn power_saturates() {
        assert_eq!(multiply_by_exp2(i64::MAX, i64::MAX), i64::MAX);
        assert_eq!(multiply_by_exp2(i64::MAX, i64::MIN), 0);
    }
}
