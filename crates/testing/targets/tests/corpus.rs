//! Replays the fuzz corpus: inputs that found bugs, and those with the best coverage.

use std::fs;
use std::path::Path;

#[test]
fn no_input_in_the_corpus_does_any_harm() {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/fuzz/corpus");
    for (name, target) in meshline_targets::TARGETS {
        for entry in fs::read_dir(corpus.join(name)).expect("each target has a corpus") {
            let path = entry.unwrap().path();
            println!("{}", path.display());
            target(&fs::read(path).unwrap());
        }
    }
}
