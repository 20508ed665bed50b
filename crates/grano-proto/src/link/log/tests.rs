use super::*;

#[test]
fn a_batch_that_gains_a_certificate_while_it_is_signed_is_signed_once_more() {
    let mut log = Log::default();
    log.add_certificate(b"first");
    let stale = log.unsigned().unwrap();
    log.add_certificate(b"second");
    log.take_signature(stale, [1; 64]);

    let fresh = log.unsigned().expect("that signature does not cover the second");
    assert_ne!(fresh.root, stale.root);
    log.add_certificate(b"third");
    log.take_signature(fresh, [2; 64]);
    log.seal(|_, draft, _| {
        assert_eq!((draft.certificate_count, draft.signature), (2, Some([2; 64])));
        Vec::new()
    });

    log.take_signature(stale, [1; 64]);
    assert!(log.unsigned().is_some(), "a late signature is not taken for the next batch's");
}
