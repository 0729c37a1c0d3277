"""The eight zones of docs/test/machines.md: their sites, and the round trips between them."""
import csv
import pathlib

ZONES = [
    "london",
    "new-york",
    "frankfurt paris amsterdam madrid milan berlin warsaw vienna",
    "los-angeles san-francisco dallas seattle denver phoenix houston vancouver",
    "sao-paulo rio-de-janeiro buenos-aires santiago brasilia salvador porto-alegre montevideo",
    "mumbai delhi bangalore chennai hyderabad kolkata karachi colombo",
    "singapore jakarta bangkok kuala-lumpur manila hanoi ho-chi-minh-city surabaya",
    "tokyo osaka seoul taipei shanghai busan beijing hong-kong",
]
# From each zone to itself and to each later one.
RTT_MS = [
    [2, 72, 16, 120, 190, 120, 170, 220],
    [2, 86, 56, 118, 195, 230, 160],
    [2, 138, 205, 112, 160, 235],
    [2, 165, 250, 175, 110],
    [2, 305, 330, 265],
    [2, 58, 128],
    [2, 72],
    [2],
]
NAMES = [sites.split()[0] for sites in ZONES]
HUBS = NAMES[:2]

with open(pathlib.Path(__file__).parent.parent / "data/cities.csv") as file:
    CITIES = {city["site"]: city for city in csv.DictReader(file)}


def rtt_ms(a, b):
    """Between two zones, each named after its first site."""
    near, far = sorted(map(NAMES.index, [a, b]))
    return RTT_MS[near][far - near]
