//! Gates that one node holds of another's.

use grano_sim::{Ask, Grant, Sharing};

use crate::*;

/// Carol holds one of Dave's documents, and an inbox of Alice's and of Bob's.
fn stage(script: impl FnOnce(&mut Sharing, HandleId, [HandleId; 2])) {
    let mut sharing = Sharing::new(Setup { workers: 2, ..Setup::default() });
    let [document, alice, bob] = [DAVE, ALICE, BOB].map(|host| sharing.open(CAROL, host));
    let _links = [ALICE, BOB].map(|holder| sharing.open(holder, DAVE));
    sharing.wait(secs(0.5));
    script(&mut sharing, document, [alice, bob]);
    assert_eq!(sharing.finish(), Vec::<String>::new());
}

/// Each recipient asks Carol's shared folder for something. Returns those calls, each with its promise.
fn ask<const N: usize>(
    sharing: &mut Sharing,
    folder: HandleId,
    inboxes: [HandleId; N],
) -> [(MessageId, HandleId); N] {
    inboxes.map(|inbox| {
        let (given, _) = sharing.post(inbox, Ask::Keep, &[folder.into()], Manner::default());
        sharing.wait(secs(0.5));
        let manner = Manner { wants: grano_sim::Wants::Promise, ..Manner::default() };
        let (call, promise) = sharing.post(sharing.argument(given).unwrap(), Ask::Later, &[], manner);
        sharing.wait(secs(0.5));
        (call, promise.unwrap())
    })
}

fn try_out(sharing: &mut Sharing, on: HandleId) -> Option<Result<(), ErrorKind>> {
    let (call, _) = sharing.post(on, Ask::Keep, &[], Manner::default());
    sharing.wait(secs(0.5));
    sharing.outcome(call)
}

const TICKET: Grant = Grant { parent: None, is_leased: true, is_first_contact: false, lifetime: None };

#[test]
fn held_gates_one_that_two_threads_hear_of_at_once_is_held_once() {
    needs(&[Rule::OneHold], || {
        stage(|sharing, document, inboxes| {
            let own = sharing.host(CAROL);
            let (_, folder) = sharing.grant(own, TICKET);
            let asked = ask(sharing, folder, inboxes);
            sharing.world().keep_errands(DAVE.0, true);
            for (reader, (call, _)) in [FIRST, SECOND].into_iter().zip(asked) {
                sharing.world().read_on(DAVE.0, reader);
                sharing.answer(call, Some(document.into()));
                sharing.wait(secs(0.5));
            }
            assert_eq!(sharing.world().errands(DAVE.0), ["Hold", "Give", "Give"]);
            sharing.world().keep_errands(DAVE.0, false);
            assert_eq!(asked.map(|(_, copy)| try_out(sharing, copy)), [Some(Ok(())); 2]);
        });
    });
}

/// The thread that opens the loan is held up until a keeper has taken the ledger over, and has revoked the grant.
#[test]
fn loans_none_opens_or_is_renewed_on_a_lease_that_was_read_before_a_takeover() {
    needs(&[Rule::RenewWhileLeading], || {
        let (mut interludes, mut is_held) = (0, true);
        while is_held {
            stage(|sharing, document, [alice, _]| {
                let own = sharing.host(CAROL);
                // The first loan has the ledger marked, so that the second opens at once.
                let [(_, first), (gate, second)] = [(); 2].map(|()| sharing.grant(own, TICKET));
                let [[(earlier, _)], [(call, copy)]] = [first, second].map(|it| ask(sharing, it, [alice]));
                sharing.answer(earlier, Some(document.into()));
                sharing.wait(secs(1.0));
                sharing.answer(call, Some(document.into()));
                sharing.wait(secs(0.004));
                sharing.world().only_read(CAROL.0, TRIP);
                is_held = sharing.world().hold_thread(CAROL.0, interludes);
                sharing.take_over(CAROL.0, false);
                sharing.revoke(gate);
                sharing.wait(secs(20.0));
                assert!(sharing.is_acknowledged(gate));
                let (waiting, _) = sharing.post(copy, Ask::Keep, &[], Manner::default());
                sharing.wait(TRIP);
                // Its Open leaves before whatever it would say next.
                while sharing.world().nudge_threads(CAROL.0) {
                    sharing.wait(TRIP);
                }
                sharing.wait(secs(0.5));
                assert!(!sharing.delivered(waiting), "after {interludes} interludes");
            });
            interludes += 1;
        }
        assert!(interludes > 4);
    });
}
