//! Messages keep the bytes that version 0.3.1 wrote.

use grano::internals::{Codec, decode};
use grano::{Bytes, Data, OwnedData, Result, Serde};
use grano_vat::Payload;
use grano_vat::untyped::Encode;

use crate::shapes::{Sample, samples};

fn read<T: OwnedData>(bytes: &[u8]) -> Result<T> {
    decode(Payload::of_bytes(bytes.to_vec()))
}

fn bytes(value: &impl Data) -> Result<Vec<u8>> {
    Ok(Codec::encode(value)?.bytes)
}

/// The file lists samples as `Debug` shows them, each with the bytes that 0.3.1's encoder gave.
#[test]
fn what_0_3_1_wrote_is_read_as_it_was_meant_and_written_the_same() -> Result<()> {
    let messages: Vec<(String, Bytes)> = read(include_bytes!("0.3.1.msgpack"))?;
    assert_eq!(messages.len(), 250);
    for (shown, message) in messages {
        let sample: Sample = read(&message)?;
        assert_eq!(format!("{sample:?}"), shown);
        assert_eq!(bytes(&sample)?, message, "{shown}");
    }
    Ok(())
}

#[test]
fn the_derive_writes_what_serde_does() -> Result<()> {
    for sample in samples(1000) {
        assert_eq!(bytes(&sample)?, bytes(&grano::Buffered(sample.clone()))?, "{sample:?}");
    }
    Ok(())
}

#[test]
fn no_damage_makes_a_reader_panic() -> Result<()> {
    use rand::{Rng, SeedableRng};
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    for sample in samples(200) {
        let whole = bytes(&sample)?;
        assert!(read::<Sample>(&whole[..random.random_range(..whole.len())]).is_err());
        // Nobody could vouch for one.
        let has_chain = format!("{sample:?}").contains("Chain");
        for _ in 0..50 {
            let mut damaged = whole.clone();
            damaged[random.random_range(..whole.len())] = random.random();
            let _ = (read::<Sample>(&damaged), read::<Serde<serde_json::Value>>(&damaged));
            let _ = read::<Serde<Sample>>(&damaged);
            let _ = (!has_chain).then(|| read::<grano::Buffered<Sample>>(&damaged));
        }
    }
    Ok(())
}
