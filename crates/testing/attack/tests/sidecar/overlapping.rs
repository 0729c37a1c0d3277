//! Random requests overlap while the party's edge is paused or killed, and each answer is held against the party's state.

use emulation::ServerKind::Lite;
use sidecar::{Error, Request};
use wire::{IceCredential, Instant, VideoRate};

use crate::{HOMES, Stage, ms};

/// A renewal that has no answer yet, and its generation unless a later request has set another.
struct Open {
    ice: IceCredential,
    is_good: bool,
    generation: Option<u32>,
    since: Instant,
}

/// What the app has been told.
struct App {
    stage: Stage,
    name: String,
    ice: IceCredential,
    generation: u32,
    open: Option<Open>,
    /// How many renewals were taken, refused, and turned away for an open one.
    answers: [u32; 3],
}

impl App {
    fn verdict(&mut self, ice: &IceCredential) -> Option<Result<(), Error>> {
        self.stage.world.sidecar(self.stage.sidecar).sidecar.verdict(&self.name, ice)
    }

    fn renew(&mut self, is_good: bool, generation: Option<u32>) {
        let [credential, _] = self.stage.world.mint_named(self.name.clone(), VideoRate::NONE, HOMES);
        let mut ice = meshline_attack::with_ice(credential).ice.unwrap();
        if !is_good {
            ice.pwd = "x".repeat(24);
        }
        let outcome =
            self.stage.put(&self.name, Request { credential: Some(ice.clone()), generation, server: None });
        if self.open.is_some() {
            self.answers[2] += 1;
            return assert_eq!(outcome, Err(Error::Renewing));
        }
        outcome.unwrap();
        self.open = Some(Open { ice, is_good, generation, since: self.stage.world.now });
    }

    fn restart(&mut self, generation: u32) {
        self.stage.put(&self.name, Request { generation: Some(generation), ..Request::default() }).unwrap();
        self.generation = generation;
        self.open.iter_mut().for_each(|it| it.generation = None);
    }

    fn check(&mut self) {
        if let Some(open) = self.open.take() {
            match self.verdict(&open.ice) {
                None => {
                    assert!(self.stage.world.now - open.since <= ms(2_020));
                    self.open = Some(open);
                }
                Some(verdict) => {
                    assert_eq!(verdict, if open.is_good { Ok(()) } else { Err(Error::NotTaken) });
                    self.answers[usize::from(!open.is_good)] += 1;
                    if open.is_good {
                        (self.ice, self.generation) = (open.ice, open.generation.unwrap_or(self.generation));
                    }
                }
            }
        }
        assert_eq!(
            self.verdict(&self.ice.clone()),
            Some(Ok(())),
            "the last credential that was taken is in use"
        );
        assert!(self.stage.find(&self.name).unwrap().ice.ufrag.ends_with(&self.generation.to_string()));
    }
}

fn play(seed: u64) -> [u32; 3] {
    println!("seed {seed}");
    let mut turns = 0..;
    let mut draw = |below: u64| wire::mix(seed, turns.next().unwrap()) % below;
    let mut stage = Stage::new();
    let credential = stage.call(Lite).credential;
    stage.world.run(ms(3_000));
    let (name, ice) = (credential.call, credential.ice.unwrap());
    let mut app = App { stage, name, ice, generation: 0, open: None, answers: [0; 3] };
    let (strike, mut paused) = (draw(10), None);
    for step in 0..12 {
        if step == strike {
            let edge = app.stage.find(&app.name).unwrap().edge.unwrap();
            paused = (draw(2) == 0).then_some(edge);
            if paused.is_some() { app.stage.world.pause(edge) } else { app.stage.world.kill(edge) }
        } else if let Some(edge) = paused.take_if(|_| draw(3) == 0) {
            app.stage.world.wake(edge);
        }
        let generation = draw(10) as u32;
        match draw(5) {
            0 => app.restart(generation),
            kind => app.renew(kind > 1, (draw(4) == 0).then_some(generation)),
        }
        app.check();
        for _ in 0..[0, 1, 10, 60, 220][draw(5) as usize] {
            app.stage.world.run(ms(10));
            app.check();
        }
    }
    app.answers
}

/// `SEEDS=N` plays so many.
#[test]
fn each_answer_is_true_of_the_partys_state() {
    let seeds = std::env::var("SEEDS").map_or(30, |it| it.parse().unwrap());
    let answers = (0..seeds).map(play).fold([0; 3], |sum, it| [0, 1, 2].map(|kind| sum[kind] + it[kind]));
    println!("{answers:?}");
    assert!(answers.iter().all(|&it| it >= 10), "{answers:?}");
}
