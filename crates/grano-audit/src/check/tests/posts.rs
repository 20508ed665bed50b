//! Posts and saved references.

use super::{CLIENT, HOST, Rule, Story};
use crate::record::{Entry, Event, Fault, Letter, Mail, Manner, PostEvent, SECOND, Tie};

const LETTERS: [Letter; 3] = [letter(1), letter(2), letter(3)];

const fn letter(id: u64) -> Letter {
    Letter { id, manner: Manner::Post, written: 0 }
}

/// Two posts arrive, and a third comes back after a revocation.
fn story(tamper: fn(&mut Mail, &mut Mail)) -> Story {
    let mut sender = Mail { posted: LETTERS.into(), returned: vec![LETTERS[2]], ..Mail::default() };
    let mut receiver = Mail { received: vec![(LETTERS[0], 0), (LETTERS[1], 0)], ..Mail::default() };
    tamper(&mut sender, &mut receiver);
    let mut story = Story::new(true);
    for event in [
        PostEvent::Tied { tie: Tie::FoldersGrant, sender: String::new(), receiver: String::new() },
        PostEvent::Confirmed(LETTERS[2]),
        PostEvent::Revoking,
        PostEvent::Revoked,
        PostEvent::Read { asked: 200 * SECOND, sender, receiver },
    ] {
        story.add(Event::Post(1, event));
    }
    story
}

#[test]
fn a_post_arrives_or_comes_back_once_in_order_and_not_after_a_revocation() {
    assert_eq!(story(|_, _| {}).breaches(), []);
    assert_eq!(story(|_, receiver| _ = receiver.received.pop()).breaches(), [Rule::ExactlyOnce]);
    assert_eq!(story(|sender, _| sender.returned.push(LETTERS[1])).breaches(), [Rule::ExactlyOnce]);
    assert_eq!(
        story(|_, receiver| receiver.received.push((LETTERS[1], 0))).breaches(),
        [Rule::AtMostOnce, Rule::ExactlyOnce]
    );
    assert_eq!(story(|_, receiver| receiver.received.reverse()).breaches(), [Rule::Order]);
    assert_eq!(story(|sender, _| _ = sender.posted.remove(0)).breaches(), [Rule::SaveLost]);
    assert_eq!(story(|sender, _| _ = sender.posted.pop()).breaches(), [Rule::SaveLost]);
    assert_eq!(story(|_, receiver| receiver.received[1].1 = 150 * SECOND).breaches(), [Rule::Revocation]);
}

#[test]
fn a_pause_excuses_only_its_own_processes_first_letter_as_it_wakes() {
    const WOKEN: u64 = 105 * SECOND;
    let after_a_pause_of = |process, mut story: Story| {
        let pause = Event::Fault { process, fault: Fault::Pause, from: 99 * SECOND };
        story.entries.push(Entry { at: WOKEN, by: CLIENT, event: pause });
        for (letter, at) in [(1, WOKEN + 1), (2, WOKEN + 2), (2, WOKEN + 2 * SECOND)] {
            story.entries.push(Entry { at, by: HOST, event: Event::Receiving { letter } });
        }
        story.wait(10).breaches()
    };
    let one = || story(|_, receiver| receiver.received[1].1 = WOKEN + 2);
    assert_eq!(after_a_pause_of(HOST, one()), []);
    assert_eq!(after_a_pause_of(CLIENT, one()), [Rule::Revocation]);
    let later = story(|_, receiver| receiver.received[1].1 = WOKEN + 2 * SECOND);
    assert_eq!(after_a_pause_of(HOST, later), [Rule::Revocation]);
    let two = story(|_, receiver| (receiver.received[0].1, receiver.received[1].1) = (WOKEN + 1, WOKEN + 2));
    assert_eq!(after_a_pause_of(HOST, two), [Rule::Revocation]);
}
