//! A directory file, and the mistakes that can be made in one.

use super::*;

const FILE: &str = r#"issuers = ["AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"]
link_mbps = 1000
[[site]]
id = 4
name = "london"
position = [51.5, -0.1]
neighbours = ["paris"]
[[site.relay]]
number = 0
address = "192.0.2.1:7400"
admin = "http://192.0.2.1:9400"
exchange_key = "BAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
signing_key = "CAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
mbps = 2000
lanes = 2
[[site]]
id = 1
name = "paris"
[[site.relay]]
number = 3
address = "[2001:db8::1]:7400"
exchange_key = "DAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
signing_key = "EAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
mbps = 8.2
packets_per_s = 9000
[[link]]
between = ["london", "paris"]
mbps = 200
[[cell]]
id = 0
proxies = ["paris/3"]
"#;

fn parse(text: &str) -> Result<Listing, Problem> {
    check::listing(&Document { path: "d.toml".into(), text: text.into() })
}

#[test]
fn what_is_written_reads_back_the_same() {
    let (listing, folder) = (parse(FILE).unwrap(), tempfile::tempdir().unwrap());
    assert_eq!(listing.directory.capacity(SiteId(4), SiteId(1)).as_mbps(), 200.0);
    assert_eq!(listing.directory.sites[&SiteId(4)].neighbours, [SiteId(1)]);

    let path = folder.path().join("directory.toml");
    listing.write(&path).unwrap();
    assert_eq!(Listing::read(&path).unwrap(), listing);
}

#[test]
fn each_mistake_is_named_with_its_line() {
    let mistakes = [
        ("lanes = 2", "lanes = 0", "d.toml:15: there are no lanes"),
        ("lanes = 2", "lames = 2", "d.toml:15: unknown field `lames`"),
        ("[51.5, -0.1]", "[151.5, 0]", "d.toml:6: this is not on Earth"),
        ("[\"paris\"]", "[\"parsi\"]", "d.toml:7: there is no site called `parsi`"),
        ("192.0.2.1:7400", "0.0.0.0:7400", "d.toml:10: nobody can send to"),
        ("192.0.2.1:7400", "192.0.2.1:65535", "d.toml:10: nobody can send to"),
        ("\"BAAA", "\"B", "d.toml:12: a key is 43 characters"),
        ("id = 1", "id = 4", "d.toml:17: london has this id too"),
        ("[2001:db8::1]:7400", "192.0.2.1:7401", "d.toml:21: london/0 has port 7401"),
        ("\"DAAA", "\"BAAA", "d.toml:22: london/0 has this key too"),
        ("8.2", "nan", "d.toml:24: NaN is not a capacity"),
        ("[\"london\", ", "[\"paris\", ", "d.toml:27: this is not a new link"),
        ("link_mbps", "audience = 2027-01-08\nlink_mbps", "d.toml:2: `2027-01-08` is read as a date"),
        ("link_mbps", "drained_sites = [07:30:00]\nlink_mbps", "d.toml:2: `07:30:00` is read as a date"),
        ("name = \"london\"", "name = 2027-01-08", "d.toml:5: `2027-01-08` is read as a date"),
        ("lanes = 2", "lanes =\u{a0}2", "d.toml:15: this line has U+00A0"),
        ("name = \"london\"", "name = “london”", "d.toml:5: this line has U+201C"),
        ("paris/3", "paris/0", "d.toml:31: there is no relay `paris/0`"),
    ];
    for (right, wrong, expected) in mistakes {
        let said = parse(&FILE.replace(right, wrong)).unwrap_err().to_string();
        assert!(said.starts_with(expected), "{wrong}: {said}");
    }
}

#[test]
fn a_capacity_of_nothing_says_that_two_sites_have_no_link() {
    let directory = parse(&FILE.replace("mbps = 200\n", "mbps = 0\n")).unwrap().directory;
    assert_eq!(directory.capacity(SiteId(4), SiteId(1)), wire::Rate::ZERO);
}

#[test]
fn a_link_may_have_a_price_and_risks_without_a_rate_of_its_own() {
    let text = FILE.replace("mbps = 200\n", "price = 2.5\nrisks = ['channel', 'carrier']\n");
    let (listing, folder) = (parse(&text).unwrap(), tempfile::tempdir().unwrap());
    let (directory, london, paris) = (&listing.directory, SiteId(4), SiteId(1));
    assert_eq!((directory.capacity(london, paris).as_mbps(), directory.price(london, paris)), (1e3, 2.5));
    assert!(directory.risks_of(london, paris).eq(["carrier", "channel"]));

    let path = folder.path().join("directory.toml");
    listing.write(&path).unwrap();
    assert_eq!(Listing::read(&path).unwrap(), listing);
    assert!(parse(&text.replace("2.5", "-1")).unwrap_err().to_string().starts_with("d.toml:28: -1 is not"));
}

#[test]
fn a_private_address_is_for_siblings_that_have_one_too() {
    let relay = |number: u8, private: &str| {
        let key = format!("{}{}", char::from(b'F' + number), "A".repeat(42));
        format!(
            "[[site.relay]]\nnumber = {number}\naddress = \"192.0.2.1{number}:7400\"\n{private}\n\
             exchange_key = \"{key}\"\nsigning_key = \"{key}\"\nmbps = 1\n"
        )
    };
    let with = |private: &str| {
        let london = format!("lanes = 2\nprivate = \"10.0.0.1\"\n{}{}", relay(1, private), relay(2, ""));
        let paris = relay(4, "private = \"10.0.0.1\"") + "[[link]]";
        parse(&FILE.replace("lanes = 2\n", &london).replace("[[link]]", &paris))
    };
    let directory = with("private = \"10.0.0.2\"").unwrap().directory;
    let named = |name| directory.relay_named(name).unwrap();
    let seen_from = |name| directory.trunk_address(named(name), named("london/0"), 1).unwrap().to_string();
    assert_eq!(
        ["london/1", "london/2", "paris/4"].map(seen_from),
        ["10.0.0.1:7401", "192.0.2.1:7401", "192.0.2.1:7401"]
    );

    for (private, said) in [("10.0.0.1", "london/0 has this address"), ("fd00::1", "siblings can't send")] {
        let problem = with(&format!("private = \"{private}\"")).unwrap_err().to_string();
        assert!(problem.contains(said), "{problem}");
    }
}

#[test]
fn a_file_that_is_read_by_sites_says_what_it_says_whole() {
    let layouts = [
        (FILE.into(), true),
        (FILE.replace('\n', "\r\n").replace("[[site]]", "\n# a site\n[[site]] # here"), true),
        (FILE.replace("[[site]]\nid = 1", "[[ site ]]\nid = 1"), true),
        (format!("{FILE}[[site]]\nid = 9\nname = 'rome'\n[[link]]\nbetween = ['rome', 'paris']"), true),
        (FILE.replace("\"http://192.0.2.1:9400\"", "'''http://\n[[site]]\nid = 9\nname = 'a'\n#'''"), false),
        (FILE.replace("link_mbps", "link = []\nlink_mbps"), false),
        (FILE[..FILE.find("[[site]]").unwrap()].into(), false),
    ];
    let text = |file: format::File| toml::to_string(&file).unwrap();
    for (file, is_usual) in layouts {
        let whole = toml::from_str(&file).ok().map(text);
        assert_eq!(sections::parse(&file).map(text), is_usual.then(|| whole.unwrap()), "{file}");
    }
}

#[test]
fn an_edit_of_one_site_leaves_the_text_of_the_others() {
    let file = format!(
        "{FILE}\n# Sunny.\n[[site]]\nname = 'rome'\nid = 9\n\n# Cold.\n[[site]]\nid = 90 # far\nname = 'oslo'\n"
    );
    let old = parse(&file).unwrap();
    let edits = [
        file.replace("lanes = 2", "lanes = 3"),
        file.replace("\n# Sunny.\n[[site]]\nname = 'rome'\nid = 9\n", ""),
        file.replace("'oslo'", "\"bergen\""),
    ];
    for edited in edits {
        assert_eq!(parse(&edited).unwrap().edited_into(&file, &old), edited);
    }
}
