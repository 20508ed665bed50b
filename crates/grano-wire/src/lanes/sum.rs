//! Points, by the formulas of Hisil, Wong, Carter and Dawson for a = -1, which hold for every pair on this curve.

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;

use super::field::{Eight, Limbs, from_bytes, to_bytes};

const ZERO: Limbs = [0; 5];
const ONE: Limbs = [1, 0, 0, 0, 0];
const TWICE_D: Limbs =
    [1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903];
/// The even one.
const ROOT_OF_MINUS_ONE: Limbs =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];

/// A point that is ready to be added: y - x, y + x and 2dxy. It fills two cache lines.
#[derive(Clone)]
#[repr(align(128))]
pub(crate) struct Addend([Limbs; 3]);

static NEUTRAL: Addend = Addend([ONE, ONE, ZERO]);

/// Shows that this processor has AVX-512 IFMA.
#[derive(Clone, Copy)]
pub(crate) struct Lanes(());

impl Lanes {
    pub fn detect() -> Option<Lanes> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")).then_some(Lanes(()))
    }

    /// The first `count` multiples of each point in turn.
    pub fn multiples(self, units: &[[EdwardsPoint; 8]], count: usize) -> Vec<Addend> {
        let mut addends = vec![NEUTRAL.clone(); 8 * units.len() * count];
        for (units, rows) in units.iter().zip(addends.chunks_mut(8 * count)) {
            // SAFETY: the processor has the features.
            unsafe { write_multiples(units, rows) };
        }
        addends
    }

    /// Adds up at most 64 points, or subtracts those that come with `true`.
    pub fn sum<'a>(self, terms: impl Iterator<Item = (&'a Addend, bool)>) -> CompressedEdwardsY {
        let (mut points, mut negative) = ([&NEUTRAL; 64], 0);
        for (place, (point, is_negative)) in terms.enumerate() {
            (points[place], negative) = (point, negative | u64::from(is_negative) << place);
        }
        // SAFETY: the processor has the features.
        unsafe { sum(&points, negative.to_le_bytes()) }
    }
}

/// Gives each unit an eighth of the rows.
#[target_feature(enable = "avx512f,avx512ifma")]
fn write_multiples(units: &[EdwardsPoint; 8], rows: &mut [Addend]) {
    let (count, mut sums) = (rows.len() / 8, Points::of(units));
    let (unit, mut product) = (ready_to_add(sums.x, sums.y), Eight::all(ONE));
    // Each with the product of the earlier z, so that one inverse serves them all.
    let mut multiples = Vec::with_capacity(count);
    for _ in 0..count {
        multiples.push((sums.x, sums.y, sums.z, product));
        product = product.times(sums.z);
        sums.add(&unit, &sums.z.plus(sums.z));
    }
    let mut inverse = product.inverse();
    for (index, &(x, y, z, earlier)) in multiples.iter().enumerate().rev() {
        let own = inverse.times(earlier);
        inverse = inverse.times(z);
        let [difference, sum, product] = ready_to_add(x.times(own), y.times(own));
        for lane in 0..8 {
            rows[lane * count + index] = Addend([difference.lane(lane), sum.lane(lane), product.lane(lane)]);
        }
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn ready_to_add(x: Eight, y: Eight) -> [Eight; 3] {
    [y.minus(x), y.plus(x), x.times(y).times(Eight::all(TWICE_D))]
}

/// Eight points, whose coordinates are x/z and y/z, and for which xy = tz.
#[derive(Clone, Copy)]
struct Points {
    x: Eight,
    y: Eight,
    z: Eight,
    t: Eight,
}

impl Points {
    /// With z = 1. The library shows only a point's y, but adding the point (√-1, 0) makes that √-1 times its x.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn of(points: &[EdwardsPoint; 8]) -> Points {
        let quarter = CompressedEdwardsY([0; 32]).decompress().expect("it has order four");
        let y_of = |points| {
            Eight::of(EdwardsPoint::compress_batch::<8>(&points).map(|it| from_bytes(&it.0)).each_ref())
        };
        let undo_turn = Eight::all(ZERO).minus(Eight::all(ROOT_OF_MINUS_ONE));
        let (x, y) = (y_of(points.map(|point| point + quarter)).times(undo_turn), y_of(*points));
        Points { x, y, z: Eight::all(ONE), t: x.times(y) }
    }

    /// The others are given by y - x, y + x and 2dt, and by twice the product of both z.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add(&mut self, [difference, sum, product]: &[Eight; 3], d: &Eight) {
        let Points { x, y, t, .. } = *self;
        let (a, b, c) = (y.minus(x).times(*difference), y.plus(x).times(*sum), t.times(*product));
        let (e, f, g, h) = (b.minus(a), d.minus(c), d.plus(c), b.plus(a));
        *self = Points { x: e.times(f), y: g.times(h), z: f.times(g), t: e.times(h) };
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn sum(points: &[&Addend; 64], negative: [u8; 8]) -> CompressedEdwardsY {
    let (zero, one) = (Eight::all(ZERO), Eight::all(ONE));
    let mut sums = Points { x: zero, y: one, z: one, t: zero };
    for (&[a, b, c, d, e, f, g, h], negative) in points.as_chunks::<8>().0.iter().zip(negative) {
        let part =
            |i: usize| Eight::of([&a.0[i], &b.0[i], &c.0[i], &d.0[i], &e.0[i], &f.0[i], &g.0[i], &h.0[i]]);
        let (difference, sum, product) = (part(0), part(1), part(2));
        let others = [
            difference.or_where(negative, sum),
            sum.or_where(negative, difference),
            product.or_where(negative, zero.minus(product)),
        ];
        sums.add(&others, &sums.z.plus(sums.z));
    }
    for bit in [4, 2, 1] {
        let Points { x, y, z, t } = sums;
        let others =
            [y.minus(x).exchange(bit), y.plus(x).exchange(bit), t.times(Eight::all(TWICE_D)).exchange(bit)];
        sums.add(&others, &z.plus(z).times(z.exchange(bit)));
    }
    // Every lane has the whole sum now, so one product gives both coordinates.
    let coordinates = sums.x.or_where(2, sums.y).times(sums.z.inverse());
    let (x, mut y) = (to_bytes(coordinates.lane(0)), to_bytes(coordinates.lane(1)));
    y[31] |= x[0] << 7;
    CompressedEdwardsY(y)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::Scalar;
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};

    use super::*;

    #[test]
    fn multiples_are_those_of_the_library() {
        let Some(lanes) = crate::lanes::or_skip() else { return };
        let units = [EIGHT_TORSION, EIGHT_TORSION.map(|point| point + ED25519_BASEPOINT_POINT)];
        for (rows, unit) in lanes.multiples(&units, 128).chunks(128).zip(units.as_flattened()) {
            for (factor, row) in (1..=128_u8).zip(rows) {
                // The ninth is added to the first. Only then does its 2dxy count.
                let terms = [(row, false); 9].into_iter();
                assert_eq!(lanes.sum(terms), (unit * Scalar::from(factor) * Scalar::from(9_u8)).compress());
            }
        }
    }

    /// Few points are drawn from in most rounds, so that sums cancel, double and pass through those of small order.
    #[test]
    fn sums_are_those_of_the_library() {
        let Some(lanes) = crate::lanes::or_skip() else { return };
        let mut random = blake3::Hasher::new().finalize_xof();
        let mut bytes = || {
            let mut bytes = [0; 64];
            random.fill(&mut bytes);
            bytes
        };
        let mut points = Vec::from(EIGHT_TORSION);
        points.extend((8..128).map(|i| {
            ED25519_BASEPOINT_POINT * Scalar::from_bytes_mod_order_wide(&bytes()) + EIGHT_TORSION[i % 8]
        }));
        let addends = lanes.multiples(points.as_chunks().0, 1);
        for round in 0..5000 {
            let (count, choices) = (round % 65, [1, 8, 9, 12, 128, 128][round % 6]);
            let terms = bytes().map(|byte| (usize::from(byte >> 1) % choices, byte & 1 == 1));
            let terms = terms[..count].iter();
            let expected: EdwardsPoint =
                terms.clone().map(|&(i, is_negative)| if is_negative { -points[i] } else { points[i] }).sum();
            assert_eq!(
                lanes.sum(terms.map(|&(i, is_negative)| (&addends[i], is_negative))),
                expected.compress()
            );
        }
    }
}
