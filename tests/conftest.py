from tests.suite import areas, costs, failures


def pytest_addoption(parser):
    parser.addoption("--area", choices=areas.WORDS, help="run only the tests of this area")


def pytest_configure(config):
    for module in (areas, costs, failures):
        module.register(config)
