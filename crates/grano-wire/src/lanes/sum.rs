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

    /// The same points. There must be a multiple of 128.
    pub fn addends(self, points: &[EdwardsPoint]) -> Vec<Addend> {
        // SAFETY: the processor has the features.
        unsafe { addends(points) }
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

/// The library shows only a point's y. But adding the point (√-1, 0) to it makes that √-1 times its x.
#[target_feature(enable = "avx512f,avx512ifma")]
fn addends(points: &[EdwardsPoint]) -> Vec<Addend> {
    let quarter = CompressedEdwardsY([0; 32]).decompress().expect("it has order four");
    let (batches, []) = points.as_chunks::<128>() else { panic!("some points are left over") };
    let ys = |points| EdwardsPoint::compress_batch::<128>(&points).map(|point| from_bytes(&point.0));
    let undo_turn = Eight::all(ZERO).minus(Eight::all(ROOT_OF_MINUS_ONE));
    let mut addends = Vec::with_capacity(points.len());
    for batch in batches {
        let (ys, turned) = (ys(*batch), ys(batch.map(|point| point + quarter)));
        for (y, turned) in ys.as_chunks::<8>().0.iter().zip(turned.as_chunks::<8>().0) {
            let (x, y) = (Eight::of(turned.each_ref()).times(undo_turn), Eight::of(y.each_ref()));
            let parts = [y.minus(x), y.plus(x), x.times(y).times(Eight::all(TWICE_D))];
            addends.extend((0..8).map(|lane| Addend(parts.map(|part| part.lane(lane)))));
        }
    }
    addends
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

    /// Few points are drawn from in most rounds, so that sums cancel, double and pass through those of small order.
    #[test]
    fn sums_are_those_of_the_library() {
        let Some(lanes) = Lanes::detect() else { return };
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
        let addends = lanes.addends(&points);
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
