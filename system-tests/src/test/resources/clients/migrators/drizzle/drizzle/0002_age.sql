ALTER TABLE "people" ALTER COLUMN "name" SET DATA TYPE text;--> statement-breakpoint
ALTER TABLE "people" ADD COLUMN "age" integer DEFAULT 7;