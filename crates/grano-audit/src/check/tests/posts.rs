//! Posts and saved references.

use super::{Rule, Story};
use crate::record::{Event, Letter, Mail, Manner, PostEvent, SECOND, Tie};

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
