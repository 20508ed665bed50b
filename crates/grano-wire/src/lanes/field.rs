//! Eight numbers modulo 2^255 - 19, side by side.
//!
//! Each has five limbs of 51 bits. Every operation leaves them below 2^51 + 2^18, and so within the 52 bits that IFMA
//! reads.

use std::arch::x86_64::*;

pub(super) type Limbs = [u64; 5];

const LIMB: u64 = (1 << 51) - 1;
/// Each of its limbs is above any that is subtracted.
const TWICE_THE_PRIME: Limbs = [2 * (LIMB - 18), 2 * LIMB, 2 * LIMB, 2 * LIMB, 2 * LIMB];

/// Ignores the highest bit.
pub(super) fn from_bytes(bytes: &[u8; 32]) -> Limbs {
    let [a, b, c, d] = std::array::from_fn(|i| u64::from_le_bytes(bytes.as_chunks().0[i]));
    [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12].map(|limb| limb & LIMB)
}

/// The one spelling that is below the prime.
pub(super) fn to_bytes(mut limbs: Limbs) -> [u8; 32] {
    // It is below twice the prime, and at least the prime if adding 19 reaches 2^255.
    limbs[0] += 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
    for i in 0..4 {
        limbs[i + 1] += limbs[i] >> 51;
    }
    let [a, b, c, d, e] = limbs.map(|limb| limb & LIMB);
    let words = [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12].map(u64::to_le_bytes);
    words.as_flattened().try_into().expect("four words have 32 bytes")
}

/// An array with `$value` for each limb. A closure would not be inlined into `std::array::from_fn`, which lacks AVX-512.
macro_rules! each_limb {
    ($i:ident => $value:expr) => {
        each_limb!($i => $value; 0 1 2 3 4)
    };
    ($i:ident => $value:expr; $($limb:literal)*) => {
        [$({ let $i: usize = $limb; $value }),*]
    };
}

#[derive(Clone, Copy)]
pub(super) struct Eight([__m512i; 5]);

impl Eight {
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn all(limbs: Limbs) -> Eight {
        Eight(each_limb!(i => _mm512_set1_epi64(limbs[i] as i64)))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn of([a, b, c, d, e, f, g, h]: [&Limbs; 8]) -> Eight {
        Eight(each_limb!(i => {
            let limb = |limbs: &Limbs| limbs[i] as i64;
            _mm512_setr_epi64(limb(a), limb(b), limb(c), limb(d), limb(e), limb(f), limb(g), limb(h))
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn lane(self, lane: usize) -> Limbs {
        let Eight(moved) = self.exchange(lane as i64);
        each_limb!(i => _mm_cvtsi128_si64(_mm512_castsi512_si128(moved[i])) as u64)
    }

    /// Each lane gets the one whose number differs in these bits.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn exchange(self, bits: i64) -> Eight {
        let lanes = _mm512_xor_si512(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi64(bits));
        Eight(each_limb!(i => _mm512_permutexvar_epi64(lanes, self.0[i])))
    }

    /// `other`, in the lanes whose bits are set.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn or_where(self, lanes: u8, other: Eight) -> Eight {
        Eight(each_limb!(i => _mm512_mask_blend_epi64(lanes, self.0[i], other.0[i])))
    }

    /// For any limbs.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn carry(limbs: [__m512i; 5]) -> Eight {
        Eight(each_limb!(i => {
            let low = _mm512_and_si512(limbs[i], _mm512_set1_epi64(LIMB as i64));
            let carry = _mm512_srli_epi64::<51>(limbs[(i + 4) % 5]);
            if i == 0 { _mm512_madd52lo_epu64(low, carry, _mm512_set1_epi64(19)) } else { _mm512_add_epi64(low, carry) }
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn plus(self, other: Eight) -> Eight {
        Eight::carry(each_limb!(i => _mm512_add_epi64(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn minus(self, other: Eight) -> Eight {
        let Eight(zero) = Eight::all(TWICE_THE_PRIME);
        Eight::carry(each_limb!(i => _mm512_sub_epi64(_mm512_add_epi64(self.0[i], zero[i]), other.0[i])))
    }

    /// A column is below 2^56, and one that wraps round is multiplied by 19, so none overflows.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn times(self, other: Eight) -> Eight {
        let (mut low, mut high) = ([_mm512_setzero_si512(); 10], [_mm512_setzero_si512(); 10]);
        each_limb!(i => each_limb!(j => {
            low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], other.0[j]);
            high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], other.0[j]);
        }));
        // A high half begins at bit 52, and its column at bit 51.
        let column = |i: usize| _mm512_add_epi64(low[i], _mm512_add_epi64(high[i], high[i]));
        Eight::carry(each_limb!(i => {
            let once = column(i + 5);
            let eighteen_times = _mm512_add_epi64(_mm512_add_epi64(once, once), _mm512_slli_epi64::<4>(once));
            _mm512_add_epi64(_mm512_add_epi64(column(i), once), eighteen_times)
        }))
    }

    /// Squares it `count` times, and then multiplies it.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn squared_and_times(mut self, count: u32, factor: Eight) -> Eight {
        for _ in 0..count {
            self = self.times(self);
        }
        self.times(factor)
    }

    /// Its power of 2^255 - 21.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn inverse(self) -> Eight {
        let second = self.squared_and_times(0, self);
        let ninth = second.squared_and_times(2, self);
        let eleventh = ninth.squared_and_times(0, second);
        // The powers whose exponents are that many ones in binary.
        let ones_5 = eleventh.squared_and_times(1, ninth);
        let ones_10 = ones_5.squared_and_times(5, ones_5);
        let ones_20 = ones_10.squared_and_times(10, ones_10);
        let ones_50 = ones_20.squared_and_times(20, ones_20).squared_and_times(10, ones_10);
        let ones_100 = ones_50.squared_and_times(50, ones_50);
        let ones_250 = ones_100.squared_and_times(100, ones_100).squared_and_times(50, ones_50);
        ones_250.squared_and_times(5, eleventh)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGEST: u64 = (1 << 51) + (1 << 18) - 1;

    /// The same operations, one bit at a time, on a number below the prime.
    #[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
    struct Slow {
        high: u128,
        low: u128,
    }

    const ZERO: Slow = Slow { high: 0, low: 0 };
    const PRIME: Slow = Slow { high: u128::MAX >> 1, low: u128::MAX - 18 };

    impl Slow {
        fn plus(self, other: Slow) -> Slow {
            let (low, carry) = self.low.overflowing_add(other.low);
            let sum = Slow { high: self.high + other.high + u128::from(carry), low };
            let (low, borrow) = sum.low.overflowing_sub(PRIME.low);
            if sum < PRIME { sum } else { Slow { high: sum.high - PRIME.high - u128::from(borrow), low } }
        }

        fn times(self, other: Slow) -> Slow {
            let bits = [other.high, other.low]
                .into_iter()
                .flat_map(|it| (0..128).rev().map(move |bit| it >> bit & 1));
            bits.fold(ZERO, |sum, bit| sum.plus(sum).plus(if bit == 1 { self } else { ZERO }))
        }

        fn of(limbs: Limbs) -> Slow {
            let shifted = |sum: Slow| (0..51).fold(sum, |sum, _| sum.plus(sum));
            limbs
                .into_iter()
                .rev()
                .fold(ZERO, |sum, limb| shifted(sum).plus(Slow { high: 0, low: limb.into() }))
        }

        fn bytes(self) -> Vec<u8> {
            [self.low.to_le_bytes(), self.high.to_le_bytes()].concat()
        }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn compare(ones: [Limbs; 8], others: [Limbs; 8]) {
        let (one, other) = (Eight::of(ones.each_ref()), Eight::of(others.each_ref()));
        let results = [one.plus(other), one.minus(other), one.times(other), one.inverse()];
        for lane in 0..8 {
            let limbs = results.map(|it| it.lane(lane));
            assert!(limbs.as_flattened().iter().all(|&limb| limb <= LARGEST));
            let ([sum, difference, product, inverse], [a, b]) =
                (limbs.map(Slow::of), [ones[lane], others[lane]].map(Slow::of));
            assert_eq!([sum, difference.plus(b), product], [a.plus(b), a, a.times(b)], "{ones:?} {others:?}");
            assert_eq!(inverse.times(a), Slow { high: 0, low: u128::from(a != ZERO) });
            assert_eq!(to_bytes(ones[lane]).to_vec(), a.bytes());
            assert_eq!(Slow::of(from_bytes(&to_bytes(ones[lane]))), a);
        }
    }

    #[test]
    fn the_arithmetic_is_right_at_the_limits_of_its_limbs() {
        let Some(_) = crate::lanes::or_skip() else { return };
        let mut random = blake3::Hasher::new().finalize_xof();
        let mut limb = |is_extreme: bool| {
            let mut bytes = [0; 8];
            random.fill(&mut bytes);
            let number = u64::from_le_bytes(bytes);
            let extremes = [0, 1, LIMB - 19, LIMB - 18, LIMB, LIMB, LIMB + 1, LARGEST];
            if is_extreme { extremes[number as usize % 8] } else { number % LARGEST }
        };
        let near_the_prime = [20, 19, 18, 17, 1, 0].map(|less| [LIMB - less, LIMB, LIMB, LIMB, LIMB]);
        let edges = std::array::from_fn(|i| [&near_the_prime[..], &[[0; 5], [LARGEST; 5]]].concat()[i]);
        for round in 0..1000 {
            let [ones, others] = [(); 2].map(|()| [(); 8].map(|()| [(); 5].map(|()| limb(round % 2 == 0))));
            // SAFETY: the processor has the features.
            unsafe { if round < 8 { compare(edges, [edges[round]; 8]) } else { compare(ones, others) } }
        }
    }
}
