//! Control messages.

use meshline_check::{Report, Verdict};

use crate::play::*;

/// A offers three messages, a second apart. Those `acked` are so after 120 ms, and B is handed `delivered`,
/// each a `seq` and the number of the body that comes with it. B is away for the second.
fn exchange(acked: &[u64], delivered: &[(u64, usize)]) -> Report {
    let mut play = Play::new();
    let [a, b] = play.call(prompt);
    let mut bodies = Vec::new();
    for seq in 1..=3 {
        a.offer_control(at(seq * 1_000), |body| {
            bodies.push(body.to_vec());
            Some(seq)
        });
    }
    acked.iter().for_each(|&seq| a.control_acked(at(seq * 1_000 + 120), seq));
    b.offline(at(1_500), true);
    b.offline(at(2_500), false);
    // A hang-up excuses nothing that was acknowledged before it.
    b.hung_up(at(4_000));
    delivered.iter().for_each(|&(seq, body)| b.control_received(at(END + 5_000), seq, &bodies[body - 1]));
    play.report()
}

fn assert_caught(delivered: &[(u64, usize)], counts: [u64; 4]) {
    let report = exchange(&[1, 2, 3], delivered);
    let control = report.control;
    assert_eq!([control.lost, control.duplicates, control.out_of_order, control.corrupt], counts);
    assert_eq!((report.promises.control, report.exit_status()), (Verdict::Broken, 1));
}

#[test]
fn messages_that_arrive_once_and_in_order_pass_and_an_unacknowledged_one_may_be_missing() {
    let Report { control, promises, .. } = exchange(&[1, 2], &[(1, 1), (2, 2)]);
    assert_eq!(promises.control, Verdict::Held);
    assert_eq!([control.offered, control.acked, control.acked_while_away], [3, 2, 1]);
    assert_eq!([control.ack_ms.p99, control.acked_share], [Some(120.0), Some(2.0 / 3.0)]);
}

#[test]
fn a_lost_message_is_caught() {
    assert_caught(&[(1, 1), (2, 2)], [1, 0, 0, 0]);
}

#[test]
fn a_repeated_message_is_caught() {
    assert_caught(&[(1, 1), (2, 2), (1, 1), (3, 3)], [0, 1, 0, 0]);
}

#[test]
fn a_reordered_message_is_caught() {
    assert_caught(&[(1, 1), (3, 3), (2, 2)], [0, 0, 1, 0]);
}

#[test]
fn a_message_under_another_number_is_caught() {
    assert_caught(&[(1, 1), (2, 2), (3, 2)], [1, 0, 0, 1]);
}

#[test]
fn mail_that_was_only_slow_is_told_from_mail_that_is_gone_and_both_break_the_promise() {
    for (comes_late, is_settled, in_cell, counts) in [
        (true, true, None, [1, 1, 0, 0, 0]),
        (false, true, None, [1, 0, 1, 0, 0]),
        (false, false, None, [1, 0, 0, 0, 0]),
        (false, false, Some(1), [1, 0, 0, 1, 0]),
        (false, false, Some(2), [1, 0, 0, 0, 1]),
    ] {
        let (mut play, mut sent) = (Play::new(), Vec::new());
        let [a, b] = play.call(prompt);
        a.offer_control(at(1_000), |body| {
            sent = body.to_vec();
            Some(1)
        });
        a.control_acked(at(1_100), 1);
        if comes_late {
            b.overtime(at(END + 11_000));
            b.control_received(at(END + 11_000), 1, &sent);
        }
        b.ended(at(END + 12_000), is_settled);
        play.run.mail.extend(in_cell.map(|seq| meshline_check::LeftInCell {
            call: 0,
            sender: wire::Party::A,
            seqs: vec![seq],
        }));
        let Report { control, promises, .. } = play.report();
        assert_eq!(
            [
                control.lost,
                control.collected_late,
                control.lost_though_settled,
                control.still_waiting,
                control.gone
            ],
            counts
        );
        assert_eq!(promises.control, Verdict::Broken);
    }
}
