from django.test.runner import DiscoverRunner


class BranchRunner(DiscoverRunner):
    def setup_databases(self, **options):
        return []
