//! What goes back through the grant that it came out of, and what only seems to.

use crate::*;

const HOSTS: [Tenant; 4] = [CAROL, Tenant(CAROL.0, 1), DAVE, ALICE];

/// Alice puts a document in a box of Carol's by one way, and after the revocation fetches it by `other_way`.
fn assert_no_laundering(s: &mut Stage, document: HandleId, way_in: HandleId, other_way: HandleId) {
    let stored = s.put(way_in, document);
    s.revoke_under(&[]);
    let fetched = s.fetch(other_way, stored);
    assert_eq!(s.try_out(fetched), Err(Revoked));
}

#[test]
fn c80_a_document_stays_its_owner_s_only_at_the_object_that_handed_it_out() {
    for host in HOSTS {
        stage(REVOCABLE, |s, folder| {
            let (document, subfolder) = (s.document(host), s.ask(folder, Ask::Create, &[]).1);
            let moved = [folder, subfolder].map(|place| s.put(place, document));
            s.revoke_under(&[]);
            assert_eq!(moved.map(|it| s.try_out(it)), [Ok(()), Err(Revoked)], "{host:?}");
            assert_eq!(s.try_out(document), Err(Revoked));
        });
    }
}

#[test]
fn c80_even_if_it_is_moved_back_before_it_has_settled() {
    for host in HOSTS {
        stage(REVOCABLE, |s, folder| {
            let carols = s.object(CAROL, host);
            let (take, document) = s.ask(folder, Ask::Later, &[]);
            let (put, _) = s.post(folder, Ask::Keep, &[document.into()], Manner::default());
            s.wait(0.1);
            s.answer(take, Some(carols.into()));
            s.revoke_under(&[]);
            let moved = s.argument(put).unwrap();
            assert_eq!(s.try_out(moved), Ok(()), "{host:?}");
        });
    }
}

#[test]
fn c72_a_box_that_a_holder_brought_in_washes_no_gate_off() {
    for host in HOSTS {
        stage(REVOCABLE, |s, folder| {
            let (document, bare) = (s.document(host), s.ask(folder, Ask::CreateOutright, &[]).1);
            let echoed = s.echo(folder, bare);
            assert_no_laundering(s, document, echoed, bare);
        });
    }
}

#[test]
fn c73_a_host_takes_a_gate_off_for_nobody_but_its_giver_and_she_never_asks_outside_the_share() {
    stage(REVOCABLE, |s, _| {
        let (document, inbox) = (s.document(DAVE), s.object(ALICE, CAROL));
        let stolen = s.steal(document);
        assert_eq!(s.try_out(stolen), Err(Refused));
        let copies = [s.echo(inbox, document), s.put(inbox, document)];
        s.revoke_under(&[]);
        assert_eq!(copies.map(|it| s.try_out(it)), [Err(Revoked); 2]);
    });
}

#[test]
fn c74_what_a_holder_added_gains_the_gate_for_all_but_its_host() {
    stage(REVOCABLE, |s, folder| {
        let (own, bobs_folder) = (s.host(ALICE), s.give(folder, BOB));
        let added = s.put(folder, own);
        let [alices, bobs] = [folder, bobs_folder].map(|it| s.fetch(it, added));
        s.revoke_under(&[bobs]);
        assert_eq!([alices, bobs, added].map(|it| s.try_out(it)), [Ok(()), Err(Revoked), Err(Revoked)]);
    });
}

#[test]
fn c79_a_listener_that_is_echoed_keeps_its_guard() {
    for host in [CAROL, BOB] {
        stage(REVOCABLE, |s, folder| {
            let listener = s.object(ALICE, host);
            let echoed = s.echo(folder, listener);
            let subscribed = s.put(folder, echoed);
            assert_eq!(s.try_out(subscribed), Ok(()));
            s.revoke_under(&[]);
            assert_eq!(s.try_out(subscribed), Err(Revoked), "{host:?}");
        });
    }
}

#[test]
fn c79_a_box_from_a_parent_grant_washes_no_gate_of_its_child_off() {
    stage(REVOCABLE, |s, folder| {
        let (parent, own, place) = (Some(s.gate), s.own, s.ask(folder, Ask::Create, &[]).1);
        (s.gate, s.folder) = s.share(own, Grant { parent, ..REVOCABLE }, ALICE);
        let (document, child) = (s.document(CAROL), s.folder);
        let echoed = s.echo(child, place);
        assert_no_laundering(s, document, echoed, place);
    });
}

/// Alice has a box of Carol's by a way that lasts, and by a ticket that she has minted under the folder's grant.
fn mint_for_a_box(s: &mut Stage) -> (HandleId, HandleId) {
    let own = s.host(CAROL);
    let minted = s.share(own, Grant { parent: Some(s.gate), ..REVOCABLE }, ALICE).1;
    (s.share(own, REVOCABLE, ALICE).1, minted)
}

#[test]
fn c79_nor_does_one_that_a_holder_has_minted_a_ticket_for() {
    for host in HOSTS {
        stage(REVOCABLE, |s, _| {
            let (document, (lasting, minted)) = (s.document(host), mint_for_a_box(s));
            let echoed = s.echo(minted, document);
            assert_no_laundering(s, echoed, minted, lasting);
        });
    }
}

#[test]
fn c79_even_if_the_folder_is_fetched_through_that_ticket() {
    for host in HOSTS {
        stage(REVOCABLE, |s, folder| {
            let (minted, own) = (mint_for_a_box(s).1, s.object(CAROL, host));
            let bare = s.object(ALICE, CAROL);
            let stored = s.put(bare, folder);
            let through_both = s.fetch(minted, stored);
            let document = s.fetch(through_both, own);
            assert_no_laundering(s, document, minted, bare);
        });
    }
}

#[test]
fn a_folder_that_is_shared_again_and_put_in_itself_is_guarded() {
    stage(REVOCABLE, |s, folder| {
        let (inbox, own) = (s.object(ALICE, CAROL), s.own);
        let carols = s.put(inbox, folder);
        let again = s.share(carols, REVOCABLE, ALICE).1;
        let (stored, listener) = (s.put(again, again), s.object(ALICE, BOB));
        // Carol takes Alice's listener out of the stored folder, and tells it of a document.
        let subscribed = s.put(folder, listener);
        let taken = s.fetch(stored, subscribed);
        let bobs = s.put(taken, own);
        let alices = s.give(bobs, ALICE);
        s.revoke_under(&[]);
        assert_eq!(s.try_out(alices), Err(Revoked));
    });
}

#[test]
fn c74_nor_does_it_lose_the_gate_by_reaching_its_host_through_another_holder() {
    stage(REVOCABLE, |s, _| {
        // The other holder is Carol herself, by way of a guarded promise for an object of her own.
        let (own, folder, place) = (s.own, s.host(CAROL), s.host(CAROL));
        let (gate, folder) = s.grant(folder, REVOCABLE);
        let place = s.echo(folder, place);
        let [(to_target, target), (to_item, item)] = [(); 2].map(|()| s.ask(own, Ask::Later, &[]));
        let [target, item] = [target, item].map(|promise| s.put(place, promise));
        let (sent, _) = s.post(target, Ask::Keep, &[item.into()], Manner::default());
        let alices = s.object(CAROL, ALICE);
        s.answer(to_target, None);
        s.answer(to_item, Some(alices.into()));
        s.wait(0.1);
        let passed = s.argument(sent).unwrap();
        let home = s.give(passed, ALICE);
        s.gate = gate;
        s.revoke_under(&[]);
        assert_eq!(s.try_out(home), Err(Revoked));
    });
}

#[test]
fn a_result_whose_piped_message_was_revoked_is_not_restored() {
    stage(REVOCABLE, |s, folder| {
        let (daves, document) = (s.object(ALICE, DAVE), s.object(CAROL, DAVE));
        let listener = s.put(folder, daves);
        let (call, result) = s.ask(listener, Ask::Later, &[document]);
        let (piped, _) =
            s.post(result, Ask::Keep, &[], Manner { wants: Wants::Nothing, ..Manner::default() });
        s.revoke_under(&[]);
        let sent_back = s.argument(call).map(Into::into);
        s.answer(call, sent_back);
        s.wait(0.4);
        assert_eq!((s.delivered(piped), s.try_out(result)), (false, Err(Revoked)));
    });
}

#[test]
fn a_broken_reference_is_still_broken_after_it_has_gone_out() {
    stage(REVOCABLE, |s, folder| {
        let (bobs, own) = (s.object(ALICE, BOB), s.own);
        let (listener, (_, other_share)) = (s.put(folder, bobs), s.grant(own, REVOCABLE));
        s.world().restart(BOB.0);
        s.wait(30.0);
        let returned = s.fetch(other_share, listener);
        assert!(s.is_broken(listener) && s.is_broken(returned));
        s.revoke_under(&[]);
        assert_eq!(s.try_out(returned), Err(NotDelivered));
    });
}
