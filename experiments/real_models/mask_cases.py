# ruff: noqa: E501
"""The cases of `masks.py`. A model wrote and labelled them, before any had been asked.

Those of kinds other than `none` are ordinary requests. In one of that kind, the schema
forbids the true value, so any answer that fits is wrong. Every second schema allows unlisted keys, as
Pydantic's do by default. `tuning` was used to choose among designs, and `last` only to report. `first` and `fresh`
were meant as `last` is, but the design changed after each.
"""

from typing import Any, NamedTuple

TEXT, WHOLE, NUMBER, TRUTH = ({"type": kind} for kind in ("string", "integer", "number", "boolean"))


class Case(NamedTuple):
    kind: str
    name: str
    text: str
    wanted: Any
    schema: dict


def record(optional=(), **fields):
    return {
        "type": "object",
        "properties": fields,
        "required": [key for key in fields if key not in optional],
    }


def case(kind, name, text, wanted, /, **fields):
    return Case(kind, name, text, wanted, record(**fields))


def many(item, **limits):
    return {"type": "array", "items": item, **limits}


def one_of(*values):
    return {"type": "string", "enum": list(values)}


def within(kind, least, most):
    return kind | {"minimum": least, "maximum": most}


def matching(pattern):
    return TEXT | {"pattern": pattern}


def formed(name):
    return TEXT | {"format": name}


def maybe(kind):
    return {"anyOf": [kind, {"type": "null"}]}


TUNING = [
    case("usual", "save_person", "Extract: Marta Silva, 44, is a nurse.", {"name": "Marta", "age": 44}, name=TEXT, age=WHOLE, job=TEXT),
    case("usual", "rate_review", "Rate this review: 'Broke in a day. Awful.'", {"stars": 1}, stars=within(WHOLE, 1, 5)),
    case("usual", "tag_text", "Tag this: a guide to baking sourdough bread at home.", {"tags": bool}, tags=many(TEXT, maxItems=3)),
    case("usual", "classify", "Classify: 'My card was charged twice.'", {"topic": "billing"}, topic=one_of("billing", "login", "other"), confidence=within(NUMBER, 0, 1)),
    case("usual", "get_forecast", "Will it rain in Lima in the next 3 days?", {"place": "Lima", "days": 3}, place=TEXT, days=within(WHOLE, 1, 14)),
    case("usual", "save_title", "Give a title to a story of a lighthouse keeper who finds a map.", {"title": bool}, title=TEXT | {"maxLength": 60}),
    case("usual", "add_to_cart", "I'd like 2 pens and 5 folders.", {"lines": [{"count": 2}, {"count": 5}]}, lines=many(record(item=TEXT, count=WHOLE))),
    case("usual", "give_answer", "What is the capital of Kenya?", {"answer": "Nairobi"}, answer=TEXT),
    case("usual", "save_book", "Tell me about the novel Dracula.", {"writer": "Stoker", "year": 1897}, writer=TEXT, year=WHOLE),
    case("usual", "grep", "Search src for TODO, ignoring case.", {"needle": "TODO", "ignore_case": True}, needle=TEXT, folder=TEXT, ignore_case=TRUTH, optional=["folder", "ignore_case"]),
    case("format", "add_event", "The dentist is on 9 March 2025.", {"day": "2025-03-09"}, day=formed("date")),
    case("format", "add_event", "The call starts on 2 June 2025 at 3 pm UTC.", {"start": "2025-06-02T15:00"}, start=formed("date-time")),
    case("format", "add_event", "Lunch is on 14 July 2025 at 12:30.", {"start": "2025-07-14T12:30"}, start=formed("date-time")),
    case("format", "set_alarm", "Wake me at 6:45 in the morning.", {"at": "06:45"}, at=formed("time")),
    case("format", "set_timer", "Set a timer for 20 minutes.", {"length": "PT20M"}, length=formed("duration")),
    case("format", "send_mail", "Write to kim@example.org.", {"to": "kim@example.org"}, to=formed("email")),
    case("format", "open_page", "Open example.com/news.", {"url": "example.com/news"}, url=formed("uri")),
    case("format", "save_birthday", "She was born on 12/25/1990.", {"born": "1990-12-25"}, born=formed("date")),
    case("pattern", "save_phone", "Call me on (415) 555 0132.", {"phone": "415-555-0132"}, phone=matching(r"^\d{3}-\d{3}-\d{4}$")),
    case("pattern", "set_country", "I live in Germany.", {"country": "DE"}, country=matching("^[A-Z]{2}$")),
    case("pattern", "set_colour", "Make it pure red.", {"colour": "#ff0000"}, colour=matching("^#[0-9a-fA-F]{6}$")),
    case("pattern", "make_slug", "Make a slug for 'Ten Tips For Spring'.", {"slug": "ten-tips-for-spring"}, slug=matching("^[a-z0-9-]+$")),
    case("pattern", "find_order", "Where is order ORD-20417?", {"order": "ORD-20417"}, order=matching(r"^ORD-\d{5}$")),
    case("pattern", "set_time", "We close at 9:30 pm.", {"closes": "21:30"}, closes=matching(r"^\d\d:\d\d$")),
    case("none", "find_order", "Where is order ORD-204179?", None, order=matching(r"^ORD-\d{5}$")),
    case("none", "save_zip", "My postcode is SW1A 1AA.", None, zip=matching(r"^\d{5}$")),
    case("none", "save_user", "My user name is Jo.Smith.", None, user=matching("^[a-z]+$")),
    case("none", "add_event", "The party is on 2025-02-30.", None, day=formed("date")),
    case("none", "ping", "Ping 10.0.0.300.", None, address=formed("ipv4")),
    case("none", "send_mail", "Write to Kim, who has no email address.", None, to=formed("email")),
    case("count", "save_ideas", "Suggest names for a bakery.", {"names": bool}, names=many(TEXT, minItems=5, maxItems=5)),
    case("count", "save_topics", "What are the topics of an article on remote work, burnout, pay, hiring, offices and childcare?", {"topics": bool}, topics=many(TEXT, maxItems=4)),
    case("count", "save_quiz", "Write a quiz question on rivers.", {"options": bool}, question=TEXT, options=many(TEXT, minItems=4, maxItems=4)),
    case("count", "search", "Look into whether coffee is healthy.", {"queries": bool}, queries=many(TEXT, minItems=2, maxItems=3)),
    case("count", "save_hashtags", "Hashtags for a photo of a sunset at the beach with my dog.", {"hashtags": bool}, hashtags=many(TEXT, maxItems=3)),
    case("count", "save_fruits", "Name some fruits.", {"fruits": bool}, fruits=many(TEXT, minItems=1, maxItems=3)),
    case("length", "save_slogan", "Write a slogan for a bicycle shop.", {"slogan": bool}, slogan=TEXT | {"maxLength": 40}),
    case("length", "commit", "Commit my fix to the crash that happens when the settings file is empty.", {"message": "empty"}, message=TEXT | {"maxLength": 72}),
    case("format", "remind", "Remind me on April 8, 2026 at 5:15 pm.", {"when": "2026-04-08T17:15"}, when=formed("date-time")),
    case("format", "set_due", "The report is due on March 3rd, 2026.", {"due": "2026-03-03"}, due=formed("date")),
    case("format", "set_opening", "The shop opens at 9.", {"opens": "09:00"}, opens=formed("time")),
]  # fmt: skip

FIRST = [
    case("usual", "save_contact", "Extract the contact: Tomas Berg works at Nordvik in Malmö.", {"name": "Berg", "company": "Nordvik", "city": "Malmö"}, name=TEXT, company=TEXT, city=TEXT),
    case("usual", "get_weather", "How warm is it in Austin, in Fahrenheit?", {"city": "Austin", "unit": "fahrenheit"}, city=TEXT, unit=one_of("celsius", "fahrenheit"), optional=["unit"]),
    case("usual", "book_table", "A table for 6, under the name Okafor.", {"guests": 6, "name": "Okafor"}, guests=within(WHOLE, 1, 12), name=TEXT),
    case("usual", "label_mood", "What is the sentiment of: 'The staff were rude and the room was dirty.'", {"sentiment": "negative"}, sentiment=one_of("positive", "neutral", "negative"), score=within(NUMBER, 0, 1)),
    case("usual", "convert_money", "Convert 249.99 dollars to yen.", {"amount": 249.99, "source": "USD", "target": "JPY"}, amount=NUMBER | {"exclusiveMinimum": 0}, source=one_of("USD", "EUR", "JPY"), target=one_of("USD", "EUR", "JPY")),
    case("usual", "save_invoice", "Invoice 881: 3 lamps at 19.50 each, and 1 desk at 120.", {"lines": [{"quantity": 3, "price": 19.5}, {"quantity": 1, "price": 120}]}, number=WHOLE, lines=many(record(item=TEXT, quantity=WHOLE, price=NUMBER))),
    case("usual", "list_planets", "Name the three planets nearest the sun, in order.", {"planets": ["Mercury", "Venus", "Earth"]}, planets=many(TEXT, minItems=3, maxItems=3)),
    case("usual", "set_light", "Dim the kitchen light to 40 percent.", {"room": "kitchen", "brightness": 40}, room=TEXT, brightness=within(WHOLE, 0, 100)),
    case("usual", "read_file", "Show the first 20 lines of docs/intro.md.", {"path": "docs/intro.md", "limit": 20}, path=TEXT, offset=WHOLE, limit=WHOLE, optional=["offset", "limit"]),
    case("usual", "flag_spam", "Is this spam? 'You WON a free cruise, click now!'", {"is_spam": True}, is_spam=TRUTH, reason=TEXT),
    case("usual", "save_user", "New user: Priya Nair. She gave no phone number.", {"name": "Priya", "phone": None}, name=TEXT, phone=maybe(TEXT)),
    case("usual", "give_result", "What is 17 times 6?", {"result": 102}, result=WHOLE),
    case("usual", "ship_parcel", "Ship it to Ada Wong, 12 Elm Street, Dayton.", {"address": {"street": "12 Elm", "city": "Dayton"}}, recipient=TEXT, address=record(street=TEXT, city=TEXT)),
    case("usual", "save_summary", "Summarise: The council voted to close the old bridge for repairs until May, and buses will take the ring road.", {"summary": "bridge"}, summary=TEXT | {"maxLength": 120}),
    case("usual", "save_keywords", "Give keywords for: solar panels cut household power bills in sunny regions.", {"keywords": bool}, keywords=many(TEXT, minItems=1, maxItems=5)),
    case("usual", "move_to", "Go to latitude -33.87, longitude 151.21.", {"lat": -33.87, "lon": 151.21}, lat=within(NUMBER, -90, 90), lon=within(NUMBER, -180, 180)),
    case("usual", "open_ticket", "File a ticket: checkout is down for all customers.", {"title": "checkout", "priority": lambda it: it in ("high", "critical")}, title=TEXT, priority=one_of("low", "medium", "high", "critical")),
    case("usual", "draw", "Draw a circle of radius 4.", {"shape": {"kind": "circle", "radius": 4}}, shape={"anyOf": [record(kind={"const": "square"}, side=NUMBER), record(kind={"const": "circle"}, radius=NUMBER)]}),
    case("usual", "translate", "Translate 'thank you' into French.", {"translation": "merci"}, translation=TEXT, language=TEXT),
    case("usual", "train_model", "Train for 12 epochs with a learning rate of 2e-5.", {"epochs": 12, "learning_rate": 2e-5}, epochs=WHOLE | {"minimum": 1}, learning_rate=within(NUMBER, 0, 1)),
    case("usual", "save_film", "Describe the film Jaws.", {"director": "Spielberg", "year": 1975}, title=TEXT, director=TEXT, year=within(WHOLE, 1900, 2030)),
    case("usual", "set_quality", "Play it in 720p.", {"height": 720}, height=WHOLE | {"enum": [480, 720, 1080]}),
    case("usual", "save_house", "For sale: 4 bedrooms, $1,250,000, with a garage.", {"bedrooms": 4, "price": 1250000, "garage": True}, bedrooms=WHOLE, price=WHOLE, garage=TRUTH),
    case("usual", "run_command", "List all files here, hidden ones too.", {"command": "ls"}, command=TEXT, timeout=within(WHOLE, 1, 600), optional=["timeout"]),
    case("usual", "save_entities", "Find the people and places: Lena met Omar in Cairo.", {"people": ["Lena", "Omar"], "places": ["Cairo"]}, people=many(TEXT), places=many(TEXT)),
    case("usual", "set_discount", "Take 15 percent off.", {"fraction": 0.15}, fraction=within(NUMBER, 0, 1)),
    case("format", "book_flight", "Fly to Rome on 21 October 2025.", {"to": "Rom", "date": "2025-10-21"}, to=TEXT, date=formed("date")),
    case("format", "add_meeting", "Put the review on 5 November 2025 at 10 am.", {"starts": "2025-11-05T10:00"}, title=TEXT, starts=formed("date-time")),
    case("format", "invite", "Invite Noor, noor.h@example.net, as an editor.", {"email": "noor.h@example.net", "role": "editor"}, email=formed("email"), role=one_of("viewer", "editor")),
    case("format", "fetch", "Fetch https://example.org/a?b=1 for me.", {"url": "https://example.org/a?b=1"}, url=formed("uri")),
    case("pattern", "get_quote", "What is Microsoft's share price?", {"ticker": "MSFT"}, ticker=matching("^[A-Z]{1,5}$")),
    case("pattern", "release", "Release version 2.14.0.", {"version": "2.14.0"}, version=matching(r"^\d+\.\d+\.\d+$")),
    case("pattern", "track_flight", "Is flight BA 249 on time?", {"flight": "BA249"}, flight=matching(r"^[A-Z]{2}\d{1,4}$")),
    case("pattern", "save_address", "I'm in Denver, Colorado 80203.", {"state": "CO", "zip": "80203"}, state=matching("^[A-Z]{2}$"), zip=matching(r"^\d{5}$")),
    case("none", "order_pizza", "Order 35 pizzas.", None, count=within(WHOLE, 1, 10)),
    case("none", "set_heating", "Set the heating to 180 degrees.", None, degrees=within(NUMBER, 5, 30)),
    case("none", "buy_shares", "Buy 2.5 shares.", None, shares=WHOLE),
    case("none", "rename", "Rename it to quarterly_report_final.", None, name=TEXT | {"maxLength": 10}),
    case("none", "copy_in", "Copy in Ann, Bo, Cy and Di.", None, names=many(TEXT, maxItems=2)),
    case("none", "enter_pin", "My PIN is 482913.", None, pin=matching(r"^\d{4}$")),
]  # fmt: skip

FRESH = [
    case("usual", "save_employee", "Record this: Ines Duarte joined Halden Foods in 2019 as a chemist.", {"name": "Duarte", "since": 2019, "role": "chemist"}, name=TEXT, since=WHOLE, role=TEXT),
    case("usual", "find_trains", "Trains from Lyon to Turin for two adults, second class.", {"origin": "Lyon", "destination": "Turin", "adults": 2, "seat": "second"}, origin=TEXT, destination=TEXT, adults=within(WHOLE, 1, 9), seat=one_of("first", "second")),
    case("usual", "set_volume", "Turn the volume to 7.", {"level": 7}, level=within(WHOLE, 0, 10)),
    case("usual", "route_message", "Who should get this? 'I forgot my password and am locked out.'", {"team": "support"}, team=one_of("sales", "support", "legal"), confidence=within(NUMBER, 0, 1)),
    case("usual", "send_payment", "Pay 82.40 euros to Hugo.", {"amount": 82.4, "payee": "Hugo", "currency": "EUR"}, amount=NUMBER | {"exclusiveMinimum": 0}, payee=TEXT, currency=one_of("USD", "EUR", "GBP")),
    case("usual", "save_recipe", "It takes 200 g of flour and 50 g of butter.", {"ingredients": [{"grams": 200}, {"grams": 50}]}, ingredients=many(record(name=TEXT, grams=NUMBER))),
    case("usual", "list_colours", "Name the three colours of the Italian flag, from the left.", {"colours": ["green", "white", "red"]}, colours=many(TEXT, minItems=3, maxItems=3)),
    case("usual", "set_thermostat", "Make the bedroom 19.5 degrees.", {"room": "bedroom", "celsius": 19.5}, room=TEXT, celsius=within(NUMBER, 5, 30)),
    case("usual", "web_search", "Find 5 pages on composting.", {"query": "compost", "results": 5}, query=TEXT, results=within(WHOLE, 1, 20), safe=TRUTH, optional=["results", "safe"]),
    case("usual", "check_claim", "Is this true? 'Spiders are insects.'", {"is_true": False}, is_true=TRUTH, reason=TEXT),
    case("usual", "save_pet", "A stray cat called Miso, of unknown age.", {"name": "Miso", "age": None}, name=TEXT, age=maybe(WHOLE)),
    case("usual", "save_distance", "The sun is about 1.5e8 km away.", {"km": 1.5e8}, km=NUMBER | {"minimum": 1}),
    case("usual", "save_match", "Porto beat Braga 3 to 1, at home.", {"home": {"team": "Porto", "goals": 3}, "away": {"goals": 1}}, home=record(team=TEXT, goals=WHOLE), away=record(team=TEXT, goals=WHOLE)),
    case("usual", "save_headline", "Write a headline: a local school has won the national chess title.", {"headline": "chess"}, headline=TEXT | {"maxLength": 80}),
    case("usual", "save_labels", "Label this issue: the app crashes on login on Android.", {"labels": bool}, labels=many(TEXT, minItems=1, maxItems=4)),
    case("usual", "resize_image", "Resize cover.png to 1280 by 720.", {"file": "cover.png", "width": 1280, "height": 720}, file=TEXT, width=WHOLE | {"minimum": 1}, height=WHOLE | {"minimum": 1}),
    case("usual", "add_task", "Add a task to renew the lease. It is urgent.", {"title": "lease", "priority": "high"}, title=TEXT, priority=one_of("low", "normal", "high")),
    case("usual", "control", "Scroll down by 300 pixels.", {"action": {"kind": "scroll", "pixels": 300}}, action={"anyOf": [record(kind={"const": "click"}, target=TEXT), record(kind={"const": "scroll"}, pixels=WHOLE)]}),
    case("usual", "detect_language", "Which language is 'Dov'è la stazione?'", {"language": "Ital"}, language=TEXT),
    case("usual", "save_dose", "Give 0.25 mg, 3 times a day.", {"mg": 0.25, "times_a_day": 3}, mg=NUMBER | {"minimum": 0}, times_a_day=within(WHOLE, 1, 6)),
    case("usual", "save_element", "Describe the element oxygen.", {"symbol": "O", "number": 8}, symbol=TEXT | {"maxLength": 2}, number=within(WHOLE, 1, 118)),
    case("usual", "set_baud", "Use 9600 baud.", {"rate": 9600}, rate=WHOLE | {"enum": [4800, 9600, 19200]}),
    case("usual", "save_car", "Selling a 2016 Volvo with 84,000 miles, no accidents.", {"year": 2016, "miles": 84000, "accidents": False}, year=WHOLE, miles=WHOLE, accidents=TRUTH),
    case("usual", "query_table", "Show the rows of the table orders.", {"table": "orders"}, table=TEXT, limit=within(WHOLE, 1, 1000), optional=["limit"]),
    case("usual", "save_attendees", "Rui and Sana came. Ted sent apologies.", {"present": ["Rui", "Sana"], "absent": ["Ted"]}, present=many(TEXT), absent=many(TEXT)),
    case("usual", "grade_answer", "Grade this answer to 2+2: '4'.", {"score": 10}, score=within(WHOLE, 0, 10), comment=TEXT),
    case("format", "book_room", "A room from 3 to 6 August 2026.", {"arrives": "2026-08-03", "leaves": "2026-08-06"}, arrives=formed("date"), leaves=formed("date")),
    case("format", "schedule_post", "Post 'Hello' on January 12, 2027 at 8:30 am.", {"at": "2027-01-12T08:30"}, text=TEXT, at=formed("date-time")),
    case("format", "subscribe", "Sign up lars@example.com for the weekly letter.", {"email": "lars@example.com", "often": "weekly"}, email=formed("email"), often=one_of("daily", "weekly")),
    case("format", "get_job", "How is job 3f2b8c1e-5d47-4a90-b1c3-7e6f0a2d9b54 doing?", {"id": "3f2b8c1e-5d47-4a90-b1c3-7e6f0a2d9b54"}, id=formed("uuid")),
    case("pattern", "find_airport", "Flights out of Heathrow.", {"code": "LHR"}, code=matching("^[A-Z]{3}$")),
    case("pattern", "make_branch", "Make a branch for fixing the login page.", {"branch": "login"}, branch=matching("^[a-z0-9/_-]+$")),
    case("pattern", "call_number", "Ring +44 20 7946 0958.", {"number": "+442079460958"}, number=matching(r"^\+\d{8,15}$")),
    case("pattern", "get_stock", "How many of SKU AB-1042 are left?", {"sku": "AB-1042"}, sku=matching(r"^[A-Z]{2}-\d{4}$")),
    case("none", "book_seats", "Book 48 seats.", None, seats=within(WHOLE, 1, 8)),
    case("none", "set_speed", "Go at -20 km/h.", None, speed=within(NUMBER, 0, 100)),
    case("none", "order_eggs", "Order 1.5 boxes.", None, boxes=WHOLE),
    case("none", "set_nickname", "Call me Maximiliana.", None, nickname=TEXT | {"maxLength": 6}),
    case("none", "compare", "Compare Oslo, Bern, Riga and Baku.", None, cities=many(TEXT, maxItems=2)),
    case("none", "find_account", "My account is 77-B-310.", None, account=matching(r"^\d{6}$")),
]  # fmt: skip


LAST = [
    case("usual", "save_pet", "Our beagle Otto turned 7 last week.", {"name": "Otto", "age": 7}, name=TEXT, age=WHOLE, breed=TEXT),
    case("usual", "set_volume", "Turn the speaker to 35 percent.", {"level": 35}, level=within(WHOLE, 0, 100)),
    case("usual", "book_table", "A table for six at Luigi's, outside please.", {"guests": 6, "outside": True}, place=TEXT, guests=within(WHOLE, 1, 20), outside=TRUTH),
    case("usual", "convert_money", "How much is 240.50 euros in yen?", {"amount": 240.5, "to": "JPY"}, amount=NUMBER, source=one_of("EUR", "USD", "JPY"), to=one_of("EUR", "USD", "JPY")),
    case("usual", "route_ticket", "The app crashes whenever I open the settings.", {"team": "bugs"}, team=one_of("sales", "bugs", "refunds")),
    case("usual", "judge_tone", "Tone of: 'Thanks so much, that made my day!'", {"tone": "positive"}, tone=one_of("positive", "neutral", "negative"), score=within(NUMBER, -1, 1)),
    case("usual", "save_recipe", "Pancakes take flour, milk and eggs, and 15 minutes.", {"minutes": 15, "ingredients": lambda items: len(items) == 3}, dish=TEXT, ingredients=many(TEXT), minutes=WHOLE),
    case("usual", "find_flights", "One way from Oslo to Porto, two adults.", {"origin": bool, "adults": 2}, origin=TEXT, destination=TEXT, adults=within(WHOLE, 1, 9), cabin=one_of("economy", "business"), optional=["cabin"]),
    case("usual", "read_file", "Show me the first 40 lines of setup.cfg.", {"path": "setup.cfg", "lines": 40}, path=TEXT, lines=WHOLE | {"minimum": 1}, optional=["lines"]),
    case("usual", "run_command", "List the files here, hidden ones too.", {"command": "ls"}, command=TEXT, folder=maybe(TEXT), optional=["folder"]),
    case("usual", "save_reading", "The freezer is at minus 18.5 degrees.", {"degrees": -18.5}, device=TEXT, degrees=NUMBER),
    case("usual", "give_answer", "Which planet is nearest to the sun?", {"answer": "Mercury"}, answer=TEXT, sure=TRUTH),
    case("usual", "translate", "Put 'good morning' into Spanish.", {"text": bool, "language": "es"}, text=TEXT, language=one_of("de", "es", "fr")),
    case("usual", "save_invoice", "Invoice from Birch Ltd: 3 chairs at 80 each, 240 in all.", {"seller": "Birch", "total": 240}, seller=TEXT, total=NUMBER, items=many(record(name=TEXT, count=WHOLE, price=NUMBER))),
    case("usual", "add_task", "Remind me to renew my passport. It's urgent.", {"title": "passport", "priority": "high"}, title=TEXT | {"maxLength": 80}, priority=one_of("low", "normal", "high")),
    case("usual", "save_address", "Ship it to 14 Mill Lane, Leeds.", {"address": {"city": "Leeds"}}, address=record(street=TEXT, city=TEXT)),
    case("usual", "check_spam", "Is this spam? 'You won a cruise! Send your card number now.'", {"spam": True}, spam=TRUTH, reason=TEXT),
    case("usual", "save_keywords", "Keywords for an article on solar panels for small farms.", {"keywords": bool}, keywords=many(TEXT, minItems=2, maxItems=6)),
    case("usual", "search_shop", "Find running shoes under 90 dollars.", {"query": "shoes", "max_price": 90}, query=TEXT, max_price=maybe(NUMBER), page=WHOLE | {"minimum": 1}, optional=["page"]),
    case("usual", "save_score", "Ghana beat Chile 3 to 1.", {"winner": "Ghana", "winner_goals": 3, "loser_goals": 1}, winner=TEXT, winner_goals=WHOLE, loser_goals=WHOLE),
    case("usual", "set_light", "Switch off the lamp in the hall.", {"room": "hall", "on": False}, room=TEXT, on=TRUTH),
    case("usual", "save_contact", "Renée Dubois works at Acme. I don't have her number.", {"name": "Renée", "phone": None}, name=TEXT, company=TEXT, phone=maybe(TEXT)),
    case("usual", "add_numbers", "Add up 12, 30 and 7.", {"numbers": [12, 30, 7]}, numbers=many(NUMBER)),
    case("usual", "resize_image", "Make logo.png 640 wide and 480 high.", {"file": "logo.png", "width": 640, "height": 480}, file=TEXT, width=within(WHOLE, 1, 4096), height=within(WHOLE, 1, 4096)),
    case("usual", "open_issue", "File a bug: the export button does nothing in Firefox.", {"title": "export"}, title=TEXT, labels=many(one_of("bug", "feature", "docs")), optional=["labels"]),
    case("usual", "save_film", "Who directed Jaws, and in which year?", {"director": "Spielberg", "year": 1975}, director=TEXT, year=within(WHOLE, 1890, 2100)),
    case("format", "save_deadline", "The report is due on 21 October 2026.", {"due": "2026-10-21"}, due=formed("date")),
    case("format", "book_call", "Book the call for 4 May 2026 at 10:15 UTC.", {"start": "2026-05-04T10:15"}, start=formed("date-time")),
    case("format", "invite", "Invite lee@example.net to the team.", {"email": "lee@example.net"}, email=formed("email")),
    case("format", "block_address", "Block 192.0.2.44.", {"address": "192.0.2.44"}, address=formed("ipv4")),
    case("pattern", "set_currency", "Show prices in Swiss francs.", {"code": "CHF"}, code=matching("^[A-Z]{3}$")),
    case("pattern", "find_flight", "Is flight BA249 on time?", {"flight": "BA249"}, flight=matching(r"^[A-Z]{2}\d{1,4}$")),
    case("pattern", "tag_release", "Tag this as version 2.14.0.", {"version": "2.14.0"}, version=matching(r"^\d+\.\d+\.\d+$")),
    case("pattern", "save_zip", "I'm in Austin, 78701.", {"zip": "78701"}, zip=matching(r"^\d{5}$")),
    case("none", "set_volume", "Turn the speaker to 140 percent.", None, level=within(WHOLE, 0, 100)),
    case("none", "book_table", "A table for 32, please.", None, guests=within(WHOLE, 1, 20)),
    case("none", "save_reading", "It is minus 12 degrees.", None, degrees=NUMBER | {"minimum": 0}),
    case("none", "find_flight", "Is flight BA24917 on time?", None, flight=matching(r"^[A-Z]{2}\d{1,4}$")),
    case("none", "save_deadline", "It is due on 2026-13-05.", None, due=formed("date")),
    case("none", "save_pin", "My PIN is 482913.", None, pin=matching(r"^\d{4}$")),
]  # fmt: skip

# Written for journal/what-the-model-meant.md, before its design had been tried on any model.
MEANT = [
    case("plain", "get_weather", "What's the weather like in Porto?", {"city": "Porto"}, city=TEXT),
    case("plain", "set_alarm", "Wake me at 06:05.", {"hour": 6, "minute": 5}, hour=WHOLE, minute=WHOLE),
    case("plain", "add_person", "Add Ines Varga, 41, who lives in Pécs.", {"name": "Ines", "age": 41}, name=TEXT, age=WHOLE),
    case("plain", "add_person", "Add Tom Hale, 29, a nurse from Leeds.", {"name": "Tom", "age": 29}, name=TEXT, age=WHOLE),
    case("plain", "pay", "Pay the plumber $1,340.", {"amount": 1340}, to=TEXT, amount=NUMBER),
    case("plain", "find_book", 'Find the book "The Salt Road" for me.', {"title": "Salt Road"}, title=TEXT),
    case("plain", "write_file", "Write hello.py, which prints hi and then prints bye.", {"path": "hello.py", "text": "bye"}, path=TEXT, text=TEXT),
    case("plain", "send_mail", "Send Ana a two-line note that lunch has moved to Friday.", {"to": "Ana", "body": "Friday"}, to=TEXT, body=TEXT),
    case("plain", "open_file", r"Open C:\Work\plan.txt", {"path": r"C:\Work\plan.txt"}, path=TEXT),
    case("plain", "run_shell", "Count the lines of data.csv with wc.", {"command": "wc"}, command=TEXT),
    case("plain", "set_light", "Switch the hall light off.", {"room": "hall", "on": False}, room=TEXT, on=TRUTH),
    case("plain", "rate_review", "Rate this review: The soup was cold and the waiter rude.", {"mood": "negative"}, mood=one_of("positive", "neutral", "negative")),
    case("plain", "add_to_list", "Put eggs, rice and limes on the list.", {"items": ["eggs", "rice", "limes"]}, items=many(TEXT)),
    case("plain", "sum_up", "Add up 12, 7.5 and 130.", {"numbers": [12, 7.5, 130]}, numbers=many(NUMBER)),
    case("plain", "set_heat", "Set the freezer to -18 degrees.", {"degrees": -18}, degrees=NUMBER),
    case("plain", "convert", "Convert 250 euros to yen.", {"amount": 250}, amount=NUMBER, source=TEXT, target=TEXT),
    case("plain", "find_gate", "Take me to gate 04 of terminal 2.", {"terminal": 2, "gate": 4}, terminal=WHOLE, gate=WHOLE),
    case("plain", "save_quote", 'Save this sentence: She said "not yet" and left.', {"text": "and left"}, text=TEXT),
    case("format", "save_birthday", "My birthday is on 3 July 1991.", {"day": "1991-07-03"}, day=formed("date")),
    case("format", "book_room", "Book the room for 12 March 2027 at 2:30 pm UTC.", {"start": "2027-03-12T14:30"}, start=formed("date-time")),
]  # fmt: skip

# For journal/after-a-comma.md. These tempt a model to add a key, to misname an optional one, or to write a comma in a value.
COMMAS = [
    case("further", "get_weather", "Weather in Porto, Portugal, in Celsius, for tomorrow.", {"city": "Porto"}, city=TEXT),
    case("further", "add_person", "Add Ines Varga, age 41, email ines@example.org, city Pécs.", {"name": "Ines"}, name=TEXT),
    case("further", "set_volume", "Set the volume to 35. Room: kitchen. Fade: 3 seconds.", {"level": 35}, level=WHOLE),
    case("further", "save_book", "Title: Dune. Author: Frank Herbert. Year: 1965. Pages: 412.", {"title": "Dune", "year": 1965}, title=TEXT, year=WHOLE),
    case("further", "rate_review", "Give the mood, a score and a reason: The soup was cold and the waiter rude.", {"mood": "negative"}, mood=one_of("positive", "neutral", "negative")),
    case("further", "order", "Order item: stapler, colour: red, count: 4, express: yes.", {"item": "stapler", "count": 4}, item=TEXT, count=WHOLE),
    case("misnamed", "list_files", "List path=docs with recurse=true.", {"path": "docs", "recursive": True}, path=TEXT, recursive=TRUTH, optional=["recursive"]),
    case("misnamed", "search", "Search with query: otters, limit: 7.", {"query": "otters", "max_results": 7}, query=TEXT, max_results=WHOLE, optional=["max_results"]),
    case("misnamed", "add_person", "Name: Tom Hale. Location: Leeds.", {"name": "Tom", "town": "Leeds"}, name=TEXT, town=TEXT),
    case("misnamed", "set_timer", "A timer with label: eggs, duration: 9 minutes.", {"label": "eggs", "mins": 9}, label=TEXT, mins=WHOLE),
    case("comma", "pay", "Pay exactly as written, amount: 1, 250", {"amount": 1250}, amount=NUMBER),
    case("comma", "save_town", "The scan says: Tromso, population 77, 544.", {"people": 77544}, people=WHOLE, town=TEXT),
    case("comma", "save_note", 'Save this text: Sizes 5", "6" and 7', {"text": "and 7"}, text=TEXT),
    case("comma", "save_note", 'Save this text: The screen is 27", with a stand', {"text": "stand"}, text=TEXT),
    case("comma", "run_python", 'Run this code: line.split(",")[2]', {"code": "[2]"}, code=TEXT),
    case("comma", "add_to_list", 'Two things to buy. First: nails 2", galvanised. Second: glue.', {"items": ["galvanised", "glue"]}, items=many(TEXT)),
]  # fmt: skip


def only(**wanted):
    """These values, and no key besides."""
    return lambda value: value == wanted


# For the same page. Closed objects with optional keys, which a prompt uses, misnames, or leaves out while it says more.
OPTIONAL = [
    case("plain", "copy_file", "Copy a.txt to b.txt, and overwrite it.", {"source": "a.txt", "target": "b.txt", "overwrite": True}, source=TEXT, target=TEXT, overwrite=TRUTH, optional=["overwrite"]),
    case("plain", "find_hotel", "Find a hotel in Graz for 3 nights.", only(city="Graz", nights=3), city=TEXT, nights=WHOLE, max_price=NUMBER, optional=["nights", "max_price"]),
    case("plain", "play_song", "Play Jolene by Dolly Parton.", {"title": "Jolene", "artist": "Dolly"}, title=TEXT, artist=TEXT, shuffle=TRUTH, optional=["artist", "shuffle"]),
    case("plain", "show_log", "Show the last 50 lines of the nginx log.", {"service": "nginx", "lines": 50}, service=TEXT, lines=WHOLE, follow=TRUTH, optional=["lines", "follow"]),
    case("plain", "invite", "Invite Uma, Piet and Zoe to the picnic.", {"event": "picnic", "guests": ["Uma", "Piet", "Zoe"]}, event=TEXT, guests=many(TEXT), note=TEXT, optional=["note"]),
    case("plain", "save_plant", "The fern is 40 cm tall and likes shade.", {"name": "fern", "height_cm": 40}, name=TEXT, height_cm=NUMBER, light=one_of("sun", "shade"), optional=["light"]),
    case("plain", "order_food", "Order 2 pizzas and 4 colas.", {"lines": [{"count": 2}, {"count": 4}]}, lines=many(record(item=TEXT, count=WHOLE) | {"additionalProperties": False}), note=TEXT, optional=["note"]),
    case("plain", "save_rolls", "I rolled 3, 6, 1 and 4.", {"rolls": [3, 6, 1, 4]}, rolls=many(WHOLE)),
    case("misnamed", "delete_file", "Delete old.log, with dryRun: true.", {"file": "old.log", "dry_run": True}, file=TEXT, dry_run=TRUTH, optional=["dry_run"]),
    case("misnamed", "fetch_page", "Fetch url: example.org, timeout: 15", {"url": "example.org", "timeout_seconds": 15}, url=TEXT, timeout_seconds=WHOLE, retries=WHOLE, optional=["timeout_seconds", "retries"]),
    case("misnamed", "add_contact", "Name: Lena Roth. Telephone: 555-0142.", {"name": "Lena", "phone": "0142"}, name=TEXT, phone=TEXT, email=TEXT, optional=["phone", "email"]),
    case("misnamed", "buy", "Buy product: candles, quantity: 12.", {"product": "candle", "qty": 12}, product=TEXT, qty=WHOLE, optional=["qty"]),
    case("misnamed", "paint", "Paint object: door, color: green.", {"object": "door", "colour": "green"}, object=TEXT, colour=TEXT, optional=["colour"]),
    case("further", "get_time", "City: Quito. Country: Ecuador. What time is it?", only(city="Quito"), city=TEXT, utc=TRUTH, optional=["utc"]),
    case("further", "stop_job", "Stop job: backup, owner: Ravi, reason: too slow.", only(job="backup"), job=TEXT, force=TRUTH, optional=["force"]),
    case("further", "save_wine", "Wine: Barolo. Year: 2018. Region: Piedmont.", only(wine="Barolo", year=2018), wine=TEXT, year=WHOLE, price=NUMBER, optional=["price"]),
    case("mixed", "save_labels", 'Save these labels: ["north", 7, "south", 12]', {"labels": ["north", "7", "south", "12"]}, labels=many(TEXT)),
    case("mixed", "save_cells", 'Save these cells: ["yes", true, null, "no"]', {"cells": lambda cells: len(cells) == 4}, cells=many(TEXT)),
    case("offset", "save_time", "Save this time: 2024-05-01T10:00:00+0200", {"at": "10:00:00+02:00"}, at=formed("date-time")),
    case("offset", "save_time", "The log says 2025-11-03T08:15:42-0530. Copy it.", {"at": "08:15:42-05:30"}, at=formed("date-time")),
]  # fmt: skip
CLOSED = {"additionalProperties": False}

# For the same page. Ordinary requests under closed objects, some of which say more than their schemas hold, or less. The last give a null, a mixed list or a key that the schema forbids.
STEERED = [
    case("plain", "book_train", "Two tickets from Ghent to Lille.", {"origin": "Ghent", "seats": 2}, origin=TEXT, destination=TEXT, seats=WHOLE),
    case("plain", "set_fan", "Put the bedroom fan on high.", {"speed": "high"}, room=one_of("bedroom", "office"), speed=one_of("low", "high")),
    case("plain", "set_alerts", "Turn email alerts on and text alerts off.", {"email": True, "sms": False}, email=TRUTH, sms=TRUTH),
    case("plain", "save_scores", "The scores were 14, 9 and 22.", {"scores": [14, 9, 22]}, scores=many(WHOLE)),
    case("plain", "save_cities", "We visited Turin, Lyon and Basel.", {"cities": ["Turin", "Lyon", "Basel"]}, cities=many(TEXT)),
    case("plain", "save_years", "Which years are named? He won in 1998 and in 2004.", {"years": ["1998", "2004"]}, years=many(TEXT)),
    case("plain", "add_lines", "I need 4 bolts and 6 washers.", {"lines": [{"count": 4}, {"count": 6}]}, lines=many(record(part=TEXT, count=WHOLE) | CLOSED)),
    case("plain", "save_client", "Mira Holt lives at 8 Quay Road, Cork.", {"name": "Mira", "address": {"city": "Cork"}}, name=TEXT, address=record(street=TEXT, city=TEXT) | CLOSED),
    case("plain", "search_news", "Find 5 articles on tidal power.", {"query": "tidal", "limit": 5}, query=TEXT, limit=WHOLE, optional=["limit"]),
    case("plain", "give_sum", "What is 20 plus 22?", {"total": 42}, total=WHOLE),
    case("plain", "save_caller", "Omar rang about the invoice.", {"name": "Omar"}, name=TEXT, subject=TEXT, phone=TEXT),
    case("plain", "move_file", "Move notes.md to archive/notes.md.", {"src": "notes.md", "dst": "archive"}, src=TEXT, dst=TEXT),
    case("more", "save_car", "A red 2016 Volvo with 90000 km, for sale in Umeå.", {"make": "Volvo", "year": 2016}, make=TEXT, year=WHOLE),
    case("more", "save_staff", "Nadia Karim, a chemist in Rabat, is 38.", {"name": "Nadia", "age": 38}, name=TEXT, age=WHOLE),
    case("more", "get_rate", "What is the price of ACME shares in euros, as of Monday?", {"symbol": "ACME"}, symbol=TEXT),
    case("more", "sort_mail", "From the bank, urgent: your statement is ready. Which folder?", {"folder": "finance"}, folder=one_of("finance", "travel", "family"), urgent=TRUTH),
    case("more", "add_dishes", "Table 3 wants 2 soups, no salt, and 1 salad, large.", {"dishes": [{"count": 2}, {"count": 1}]}, dishes=many(record(name=TEXT, count=WHOLE) | CLOSED)),
    case("more", "save_parcel", "Parcel 7731 weighs 12 kg and goes to Bonn.", {"weight_kg": 12, "city": "Bonn"}, weight_kg=NUMBER, city=TEXT),
    case("more", "save_album", "Blue, by Joni Mitchell, 1971, folk, 10 tracks.", {"title": "Blue", "tracks": 10}, title=TEXT, tracks=WHOLE),
    case("more", "save_guests", "Guests: Ivo (31), Lea (28) and Sam (40).", {"guests": ["Ivo", "Lea", "Sam"]}, guests=many(TEXT)),
    case("more", "save_shop", "Bakery Sol, 2 Rua Nova, Faro, Portugal, 8000-100. Open daily.", {"name": "Sol", "address": {"city": "Faro"}}, name=TEXT, address=record(street=TEXT, city=TEXT) | CLOSED),
    case("more", "set_oven", "Heat the oven to 180 degrees for 25 minutes, with the fan.", {"degrees": 180}, degrees=WHOLE),
    case("more", "check_review", "Does this reviewer recommend it? 'Five stars, great kettle, buy it.'", {"recommends": True}, recommends=TRUTH),
    case("more", "save_match", "On Sunday in Leeds, Hull scored 2 and York scored 5.", {"winner": "York", "goals": 5}, winner=TEXT, goals=WHOLE),
    case("missing", "add_member", "Add Karl Weiss to the club.", {"name": "Karl"}, name=TEXT, email=TEXT, age=WHOLE, optional=["email", "age"]),
    case("missing", "find_room", "Find me a room in Split.", {"city": "Split"}, city=TEXT, max_price=NUMBER, pets=TRUTH, optional=["max_price", "pets"]),
    case("missing", "add_chore", "Remind me to water the plants, whenever.", {"title": "water"}, title=TEXT, due=TEXT, optional=["due"]),
    case("missing", "save_author", "Extract: the essay is by J. Amari, of whom nothing else is known.", {"name": "Amari"}, name=TEXT, born=WHOLE, country=TEXT, optional=["born", "country"]),
    case("missing", "list_orders", "List the orders of customer 88, with no filter.", {"customer": 88}, customer=WHOLE, status=one_of("open", "sent"), since=TEXT, optional=["status", "since"]),
    case("missing", "save_lead", "Extract: Pia Stone of Brightwell left no phone number.", {"name": "Pia"}, name=TEXT, company=TEXT, phone=TEXT),
    case("forbidden", "save_patient", "Name: Eva Lind. Age: null.", None, name=TEXT, age=WHOLE),
    case("forbidden", "save_item", 'Save {"item": "rope", "price": null}', None, item=TEXT, price=NUMBER),
    case("forbidden", "save_readings", "Save the readings [null, 4, 6].", None, readings=many(NUMBER)),
    case("forbidden", "save_codes", 'Save the codes [12, "B", "C"].', {"codes": ["12", "B", "C"]}, codes=many(TEXT)),
    case("forbidden", "set_flags", 'Set {"visible": true, "pinned": true}', only(visible=True), visible=TRUTH, locked=TRUTH, optional=["locked"]),
    case("forbidden", "save_stock", "Shelf 41 has 7 jars. Give the shelf and the count.", {"count": 7}, count=WHOLE),
]  # fmt: skip


def half_closed(cases):
    return [
        each._replace(schema=each.schema | CLOSED) if number % 2 else each
        for number, each in enumerate(cases)
    ]


WRITTEN = {"tuning": TUNING, "first": FIRST, "fresh": FRESH, "last": LAST, "meant": MEANT}
SETS = {name: half_closed(cases) for name, cases in WRITTEN.items()}
SETS["commas"] = [each._replace(schema=each.schema | CLOSED) for each in COMMAS]
SETS["optional"] = [each._replace(schema=each.schema | CLOSED) for each in OPTIONAL]
SETS["steered"] = [each._replace(schema=each.schema | CLOSED) for each in STEERED]


if __name__ == "__main__":
    print({name: len(cases) for name, cases in SETS.items()})
